# A rollback past more than three merges returned only three groups

**Found by** the independent tester `recorder` (a model): `rollback_omits_earlier_merges.py`. An expected failure had shown it in the engine.

**Cause.** A group kept the checkpoints of its last three folds, but periodic ones for days. A rollback finds the groups to return in the checkpoints after its target, so it succeeded without the evicted ones.

**Invariant.** A group that keeps a checkpoint keeps that of every later fold, and of every fold of the same version.

**Fix.** Eviction keeps all folds from the oldest kept checkpoint on. Beyond 64 folds it drops the oldest together with every earlier checkpoint, so a rollback that would be incomplete has no target.

**Rejected.** Dropping the periodic checkpoints at the fourth merge needs no space, but a reviewer's burst of merges would remove the targets that an operator needs to undo it.

**Cost.** A fold's checkpoint holds at most two models and six signatures, against over twenty models of the group that it ends, and the disk plan already counts each one (`Footprint.TaskBytes`).
So a fold still never raises the plan, but the space returns later, and splits meanwhile have less room. Checkpoints that 0.4.0 has evicted do not return.

**Tests.** `TestEveryKeptCheckpointIsFollowedByAllLaterFolds`, `TestRollbackRecreatesEveryGroupThatWasMergedSince` and `TestRollbackWithdrawsModelsOfChildThatPrecedesManyMerges` failed without the fix.
