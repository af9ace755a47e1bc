# A batch of erasures starved uploads, followers and the task time

**Found by** independent testers (models).

**Symptom.** During a batch, the cluster published 40 or more empty epochs a second. Large uploads failed, a follower could not rejoin, flush or back up, and the task time stopped.

**Cause.** Each erasure sealed two epochs of its own, at once and with no elapsed time. A flush repeated its seal until it won, which a follower never did.

**Fix.** `PublishOpenEpoch` names the epoch that it needs, and accepts anyone's seal. An erasure seals only if the leader has not within 2.5 s of the last publication,
so two epochs last as long as an upload's timeout, or as long as the configured interval makes them.

**Cost.** An erasure takes up to two intervals (4 s by default), where it took under 0.1 s on an idle cluster. Concurrent ones share their epochs, so a batch should run in parallel.

A loop of flushes or of ordered operations had the same effect, and has [its own fix](command-loop-fences-uploads.md).

**Test.** `TestBatchOfErasuresStarvesNoUploadFollowerOrClock`. Before the fix it saw 325 epochs in 10 intervals, and no task time.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
