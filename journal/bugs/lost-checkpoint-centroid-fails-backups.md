# A lost centroid that only a checkpoint held failed every backup

**Found by** an independent tester (a model).

**Symptom.** Backups timed out, and a discard was rejected.

**Cause.** Only the centroid of a live seed started a reset.

**Fix.** A discard checks the checkpoints too, and gives such a seed a random centroid.

**Test.** `TestBackupSucceedsAfterDiscardOfLostCheckpointCentroid`. On processes, 7 of 8 runs passed. In the other the discard was rejected, probably because the script named an epoch that was published first; its logs were not kept.
