# A merge's checkpoint kept a lost centroid

**Found by** an independent tester (a model).

**Symptom.** After the reset of a centroid, all nodes stayed `repairing`, no backup ended, and an emptied node could not vote.

**Cause.** The checkpoint of a merge holds the successor's former centroid, which is the same blob if it has not changed since.

**Fix.** The discard replaces that copy too (lost-checkpoint-centroid-fails-backups.md).

**Test.** `TestResetReplacesCentroidOfMergeCheckpoint`.
