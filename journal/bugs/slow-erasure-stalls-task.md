# A slow erasure of many buffers stalled the task

**Found by** the independent tester `chronicle` (a model), as a lead from the code. It was reproduced only in simulated time.

**Symptom.** With reads of 0.5 s, a batch of erasures that touched dozens of groups failed its attempts, and uploads were refused after 30 s.

**Cause.** The leader rewrites the buffer of each group that holds an update of an erased client. That work had a fixed timeout, and counted as no progress.

**Fix.** The leader's reads are units of work, like [an owner's](slow-release-shows-no-progress.md), and each restarts the timeout.

**Not done.** The leader still holds all those buffers in memory, and no disk space is reserved for them. That was not measured with large models.

**Test.** `TestSlowErasureOfManyBuffersRefusesNoUpload` failed before the fix.
