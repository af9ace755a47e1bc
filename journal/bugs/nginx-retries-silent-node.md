# nginx tried a failed node for every third request

**Found by** a review of the code (by a model).

**Symptom.** With [`max_fails=0`](nginx-disabled-upstreams.md), each request that met a silent node waited 2 s.

**Cause.** nginx never remembered a failure.

**Fix.** The nodes are listed twice: with the default accounting, and as `backup` servers that are never disabled. Both scripts of the earlier bug still pass.

**Test.** `TestNginxSkipsNodeAfterItsFailure`.

**Cost.** One request in 10 s for each worker still tries the silent node, and a request can try each node twice.
