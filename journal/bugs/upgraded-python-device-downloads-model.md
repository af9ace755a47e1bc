# An upgraded Python device downloads its model once more

**Found by** an independent tester (a model): 127,966 bytes in 3 of 3 runs. The changelog named only the reference and the frozen tensors.

**Cause.** The library ignores every cache entry of 0.3.0, since such an entry can be another task's body, or be computed from one.

**Verdict.** It is a cost of that fix, and loses nothing that the cluster lacks. The upgrade steps now name it. `test_unverified_cached_bodies_are_replaced` covers the rule.
