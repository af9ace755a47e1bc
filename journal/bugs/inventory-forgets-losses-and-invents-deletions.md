# The inventory forgot a lost backup, and declared unrestored tasks deleted

**Found by** the independent tester `archives` (a model), in the fixes of this round.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `inventory_forgets_lost_backups.py` | Each command rewrote every entry from what it found | An entry keeps its lost IDs until the task has a later backup | `TestLossStaysOnRecordUntilItsTaskHasALaterBackup` |
| `new_cluster_declares_live_tasks_deleted.py` | A task without a recorded cluster belonged to whichever cluster wrote next | Only the recorded cluster can declare a deletion | `TestNewClusterDeclaresNoUnrecordedTaskDeleted` |
| `replace_drops_later_block.py` | `restore --replace` took no block of a client with any earlier unblock | It takes a block that is later than that, in format 6 | `TestBackupAddsOnlyABlockThatFollowsTheLastUnblock` |

**Cost.** `restore --all-tasks` again restores a task that was deleted under 0.4.0. Omitting a live task is the worse error.

**Open.** Both need a new record in the ledger, and neither loses data.

- `task_deleted_after_restore_returns.py`: a cluster does not remember a task that it restored and deleted before its first backup (`TestTaskDeletedBeforeFirstBackupOfRestoredClusterStaysDeleted`).
- `replaced_task_keeps_erased_backups.py`: a task does not remember the series of the backup that replaced it, so `--keep` never deletes that series (`TestKeepDeletesTheBackupsThatReplacedARecreatedTask`).
