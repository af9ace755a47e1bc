# A slow erasure of many buffers stalled the task

**Found by** the independent tester `chronicle` (a model), as a lead from the code. It was reproduced only in simulated time.

**Symptom.** With reads of 0.5 s, a batch of erasures that touched dozens of groups failed its attempts, and uploads were refused after 30 s.

**Cause.** The leader rewrites the buffer of each group that holds an update of an erased client. That work had a fixed timeout, and counted as no progress.

**Fix.** The leader's reads are units of work, like [an owner's](slow-release-shows-no-progress.md), and each restarts the timeout.

**The rest,** from a lead of the independent tester `upgrades` (a model). With 96 buffers of 1 MiB on slow disks:

| Symptom | Cause | Fix |
|---|---|---|
| The attempt failed after it had read all buffers | The final replication had a fixed 14 s | Each write of 16 MiB is progress too |
| The leader held every buffer at once, which would be 6 GB at the target's size | One batch for all seeds | It replicates a batch once that has 32 MiB |
| `client erase` failed after 2 minutes, while its epoch progressed. So would a flush or a group operation | Only a publication counted as the wait's progress | A unit of an epoch's work counts too |

It also passes with `-erased-groups 240`. Buffers of the target's size were not run.

**Open.** No space is reserved for the rewritten buffers. With 240 of 1 MiB and only the reserve of 186 MiB free, the epoch failed until space was freed; 160 still fitted (`TestErasureOfManyBuffersFitsTheReserve`).
Reserving every buffer would stop all uploads of a task whose disks are below its plan. Postponing part of a batch is not enough, since one erasure rewrites every buffer with an anonymous slot.

**Tests.** `TestSlowErasureOfManyBuffersRefusesNoUpload` and `TestErasureOfManyBuffersWritesThemInBatchesAndOutlastsEveryTimeout` failed before their fixes.
