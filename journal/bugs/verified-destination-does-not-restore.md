# A verified destination did not restore, or restored the wrong tasks

**Found by** the independent testers `operator` and `reports` (models): R1.4 and R1.6.

| Symptom | Cause | Fix |
|---|---|---|
| After a marker was lost, `--verify` passed and the task had no backup | Only markers were listed | A manifest whose objects exist is a backup |
| A task behind a symbolic link was omitted | The recursive listing of the root did not follow it | The root is listed alone, with links followed. So another program's directories are not walked either |
| A server without ListObjectsV2 showed only 1,000 keys | The paginator ends without a token | The first version of the listing, which fails if it makes no progress |
| Seven deleted trials returned, and a live task was refused | Nothing recorded the live tasks | [The inventory](../backup-inventory.md) |
| By the same cause: a lost manifest or directory went unnoticed, and a copy of a directory became a task | | The inventory, and the task's name in the manifest |

An error for a truncated listing was the first plan. It would have ended the backups of everyone with such a server and over 1,000 chunks.

**Cost.** One more small object, and one more listing of each task's runs for each command.

**Tests.** `TestVerifiedDestinationRestores`, `TestRestoreOfAllTasksSkipsOnlyDeletedOnes`, `TestListingIsCompleteOrFails`.
