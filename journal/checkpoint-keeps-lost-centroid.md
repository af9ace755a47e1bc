# A merge's checkpoint kept a lost centroid

**Found by** the independent tester `recovery` (a model).

**Symptom.** After the reset of a centroid, all nodes stayed `repairing`, no backup ended, and an emptied node could not vote.

**Cause.** The checkpoint of a merge holds the successor's former centroid, which is the same blob if it has not changed since.

**Fix.** The reset replaces that copy too.

**Test.** `TestResetReplacesCentroidOfMergeCheckpoint`.

## Open: a centroid that only a checkpoint holds

**Found by** the independent tester `discard` (a model).

**Symptom.** If every copy of a merged group's centroid is lost, backups fail and a discard is rejected.

**Cause.** Only the lost centroid of a live seed starts a reset.

**Not fixed.** A discard would have to check the checkpoints' centroids too.

**Test.** `TestBackupSucceedsAfterDiscardOfLostCheckpointCentroid`, an expected failure.
