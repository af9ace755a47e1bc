# `restore --replace` trusted the group IDs of an unrelated task

**Found by** the independent tester `console` (a model), as two leads from the code. Both were reproduced only on simulated nodes.

**Invariant.** The live client records name groups by ID, so a backup's group keeps its ID only if it is the live task's group.

| Symptom | Cause | Fix |
|---|---|---|
| A known client without a signature stayed in group 3, which now had another community's model | Every task numbers its initial groups from 1, with the same creation version | Unless both tasks have one origin or one predecessor, all groups get new IDs, and the live ones are redirected to the nearest |
| A backup in transition replaced a task without a predecessor, whose clients would all train the default group | Anchored groups do not compete, and only a successor's records name a client's former group | It is refused, and can be restored under another name |

The first fix still named the unrelated ID as `restored_group`, which the clients of an ended live group with that ID then followed. The independent tester `copies` (a model) showed that on processes.

**Left.** A later rollback or split that undoes one of the backup's merges names such an ID too. Two tasks from before format 6 have no origin, and count as related.

**Tests.** `TestGroupOfAnUnrelatedBackupContinuesNoGroupWithItsID` and `TestBackupInTransitionReplacesOnlyASuccessorOfTheSameTask` failed before the fixes.
