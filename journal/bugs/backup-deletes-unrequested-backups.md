# A backup deleted backups that nobody had asked it to delete

**Found by** the independent tester `reports` (a model): R1.2 and R1.3. The other rows came from reading for the same kind.

| Symptom | Cause | Fix |
|---|---|---|
| The manual's backup before a restore deleted 6 of 12 scheduled ones | `--keep` defaulted to 7 | Without it nothing is deleted |
| A new task pruned the backups of a deleted task with its name | Pruning counted every manifest of the directory | It counts and deletes one series: the task's ID and origin |
| A new cluster with the same model would prune the lost cluster's backups | The default task's ID is that of its model | The random `origin_id` |
| If `TASK/backups` was a symbolic link, pruning removed the link, and all backups vanished | `os.Remove` of the parent, meant for an empty directory | `rmdir` |
| An operator's `ID.manifest.saved` was deleted | Any name that contained an ID counted | Only the exact names of runs and their temporary files |

**Cost.** A schedule without `--keep` now keeps everything, which is an upgrade step. A task of 0.4.0 has no origin, so two such default tasks with one model still share a series. See [the design](../backup-inventory.md).

**Tests.** `TestBackupDeletesOnlyWhatKeepSelects`, `TestPruningKeepsLinksAndForeignFiles`, `TestPruningKeepsOtherSeriesAndBackupsWithoutAMarker`.
