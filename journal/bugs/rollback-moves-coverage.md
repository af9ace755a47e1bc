# A rollback served a community another community's model

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** The child of a split served its parent's model, which did not cover the child's clients. After a rollback to that model they got it: their error rose from 0.1 to 1.4.

**Cause.** A checkpoint stored no coverage, so the rollback centered one on the present centroid, and cleared `Unproven`.

**Fix.** A checkpoint stores both for each of its models, in the existing fields of its seed records. A rollback restores them, and so does the replacement of a lost served model.
An erasure removes a saved coverage with its centroid, and a discard removes a lost one.

**Cost.** Up to two blobs of twice the signature's size for each checkpoint. Checkpoints of 0.3.0 lack the data: `TestRollbackToLegacyCheckpointKeepsChildUncovered` is an expected failure.

**Tests.** `TestRollbackRestoresCoverageOfEachSide` and `TestPeriodicCheckpointRestoresCoverageAfterSplit`.
