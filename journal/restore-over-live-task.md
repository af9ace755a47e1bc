# A restore over a live task

**Problem.** The default task cannot be deleted, so restoring it took a new cluster. Deleting a named task first loses its sequence numbers, erasures and events.

| Decision | Rejected | Chosen |
|---|---|---|
| The commit | An operation in an epoch, like a rollback. A stalled task publishes no epoch, and is the one that most needs a restore. The version could not jump either, so devices that had seen the backup's origin would ignore every reply | One command of the ledger, at any time. It drops the unpublished updates, which the restore would remove anyway |
| The blobs meanwhile | The next stamp, as for a creation. No garbage of the live epochs is then collected until the restore ends | A stamp 2^32 ahead. The end of the restore raises the stamps above it, as a restart of an epoch does |
| Entries | Keep the IDs up to the backup and withdraw the later ones. A rollback or an earlier restore may have withdrawn the kept ones, and another cluster's IDs collide | Every entry gets a new ID, and one version withdraws all earlier ones. Devices then drop good models from before the backup too |
| Task time | The backup's. Clients' records would be in the future, and pacing would defer them | It continues, and the groups' times of activity are shifted |
| Clients that only the backup knows | An overlay that later epochs merge, which adds a state to every read. An import before the commit, which a crash leaves half done | They travel in the command, up to 100,000. A backup of the task's own past has none |
| Erasures during the restore | Scan the clients again before each proposal | The retention record lists them, and the command must name their number |

**Wrong guess.** The count of removed updates began as a difference of counters. The random schedules restore any of the last three backups, so histories branch, and one of the first three seeds
counted 182 where 203 were removed. The task now stores the ranges of indexes that restores have removed.

`acfl verify` needed one new function, which follows an update through the restores to its group or to none. Its checks of counts and marks then hold over the whole run.
Its rules for when a statistical check *must* have observations failed on runs with ten restores, so they now look at the load since the last one.
