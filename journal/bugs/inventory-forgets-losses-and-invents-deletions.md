# The inventory forgot a lost backup, and declared unrestored tasks deleted

**Found by** the independent tester `archives` (a model), in the fixes of this round.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `inventory_forgets_lost_backups.py` | Each command rewrote every entry from what it found | An entry keeps its lost IDs until the task has a later backup | `TestLossStaysOnRecordUntilItsTaskHasALaterBackup` |
| `new_cluster_declares_live_tasks_deleted.py` | A task without a recorded cluster belonged to whichever cluster wrote next | Only the recorded cluster can declare a deletion | `TestNewClusterDeclaresNoUnrecordedTaskDeleted` |
| `replace_drops_later_block.py` | `restore --replace` took no block of a client with any earlier unblock | It takes a block that is later than that, in format 6 | `TestBackupAddsOnlyABlockThatFollowsTheLastUnblock` |
| `replaced_task_keeps_erased_backups.py` | A task that was created again and replaced had another series than the lost cluster's backups, so `--keep` never deleted them | A task records the series of the backups that replace it | `TestKeepDeletesTheBackupsThatReplacedARecreatedTask` |
| `chart_job_request_exceeds_limit.py` | `jobResources` was merged with defaults that could contradict it | A resource with only a request or a limit gets that value for both defaults | `TestJobRequestNeverExceedsItsLimit` |

**Failed attempt.** I first ended a loss once a higher ID existed. Its test failed in one of four runs, since a backup in the same second as the lost one can get a lower ID. The command now names the tasks that it has backed up.

**Cost.** `restore --all-tasks` again restores a task that was deleted under 0.4.0. Omitting a live task is the worse error.

Two further finds are in [a deleted task returned](deleted-task-returns-in-restore.md) and [an earlier backup's loss](verification-misses-earlier-backup.md).
