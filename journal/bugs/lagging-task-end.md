# A lagging node decided the end of a task from its own state

**Found by** independent testers (models). The second half was a documented limit (K59).

**Symptom.** After `ended=false`, a resumed node gave valid uploads the final `task_ended`. After `task end`, it accepted them.

**Cause.** The refusal was computed before the linearizable read, and returned after it. The ledger, to which settings are opaque, checked nothing.

**Fix.** A refused upload is validated again after the read. `Accept` carries the catalog version of its validation, and the ledger fences it
if a later `Publish` changed the settings; the ingress then validates it again. The bound never falls, so a second copy of a fenced `Accept` in the log is fenced too.
Only a `Publish` of format 4 sets the bound, so earlier logs replay as before.

**Rejected.** A ReadIndex before each upload adds a round trip, and still races with the end. The payload's stamp cannot stand in for the version: one stamp follows from two versions.

**Cost.** A few bytes for each batch. The uploads in progress during a change of settings replicate their payload twice.

**Tests.** `TestLaggingNodeAcceptsNoUpdateAfterTheEnd` and `TestLaggingNodeAcceptsAnUpdateOfAResumedTask`, which failed before the fix.
A first version isolated the node, but the epoch then took long enough for the node to notice. They use a link delay instead.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
