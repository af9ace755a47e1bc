# A task that was restored and then deleted returned in every later restore

**Found by** the independent tester `archives` (a model): `task_deleted_after_restore_returns.py`. Release 0.4.0 restores every deleted task.

**Cause.** A deletion was inferred: a task was deleted if the cluster of its inventory entry lacked it. A restore does not write the destination, so the entry kept the lost cluster's ID.

**Invariant.** A task counts as deleted exactly if the cluster says that it has deleted that series under that name.

**Fix.** In format 6 the ledger records the name and the series of each deleted task, and `GET /v1/tasks` lists them. That replaces the cluster ID in the inventory and in the API. It also works for a destination of 0.4.0, which has no inventory.
The name is part of the record, since a copy that `--from-task` has replaced continues its original's series.

**Rejected.** A restore that writes the inventory: its credential can be read-only, and a restore from a file has no destination.

**Cost.** At most 256 records in the ledger. A task that is deleted during the rolling upgrade, or 256 deletions before the next backup, is restored again.

**Tests.** `TestTaskDeletedBeforeFirstBackupOfRestoredClusterStaysDeleted` was an expected failure. `TestOnlyFormat6RecordsTheSeriesOfADeletedTask`.
