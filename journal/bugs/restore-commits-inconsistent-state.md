# A restore committed inconsistent state, which stopped every node

**Found by** the independent reviewer `review` (a model), with edited backups: R1.7.

**Symptom.** A backup with right checksums and wrong content was restored. An event that made a group its own successor hung all replicas inside `Apply`. A candidate of the wrong length made each owner panic in turn. A missing chunk went unnoticed.

**Cause.** `Publish` checks what it changes, but a restore brings whole records, and nothing checked those. Only the HTTP server recovered from a panic.

**Fix.** `loadBackup`, which a restore and a replacement share, returns only a valid backup.

| Part | Check |
|---|---|
| Records (`ledger.ValidateCreation`) | Client keys, counters, the order and the update counts of the seeds, and a lineage without cycles that ends in live groups |
| Chunks | The backup has each one itself. A live task's copy could be collected before the commit |
| Vectors (`engine.State.CheckLengths`) | Every model, centroid, region and moment vector has the task's length, and every part of a buffer lies in its blob |

Reading all vectors back would double a restore's transfers. The length follows from a blob's header and size, so one blob of each such pair is read.

A panic in a step is now a failed step, which only buffers the group's updates. One in an operation rejects it. One in the seal, the plan, a sum, the review, or the decoding of a catalog fails that attempt, so at worst one task stalls.

**A wrong guess.** The first version also required the length of a private task's window sums. `TestWindowSumWithoutAStaleMassIsReleased` showed that an earlier release wrote shorter ones, which are valid. A validator that refuses a good backup is worse than none, so it checks only lengths that never varied, and accepts gaps among the events and settings that a later release would refuse.

**Cost.** A few blob reads for each restore, and the events without their evidence in memory.

**Tests.** `TestInconsistentBackupIsRefusedByRestoreAndReplace`, `TestPanicInAStepStopsNoNode`. The engine's test fixture checks the lengths after every epoch, so a new vector cannot make valid backups fail.
