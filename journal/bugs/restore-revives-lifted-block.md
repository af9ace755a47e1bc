# A restore revived a lifted block

**Found by** the independent tester `operator` (a model): R5.6. The second row is K37, which was a documented limit.

| Symptom | Cause | Fix |
|---|---|---|
| A block that was lifted under 0.3.0 returned with a backup of that release | Such an unblock left neither a time nor a count | If the backup is of a live task's own past, the live records decide its blocks without a time. The task's ID, origin, counters and events show that, and a restore event shows a fork |
| An unblock through a node whose clock is behind did not clear the backup's block | Both were ordered by wall clocks | A change gets a time above that of the client's last one in any task, and all tasks get the same |

A time from the conversion, on every record that lacks one, would have missed the clusters that 0.4.0 has already converted, and dropped the blocks of other clusters' backups.

**Remaining.** A block of 0.3.0 still returns if its named task has been deleted, since nothing then shows that the backup is the cluster's own. Another cluster cannot know what followed a backup, so its versions, the spent budget and the order of its own blocks still depend on its clock.

**Cost.** One more linearizable read for a block or an unblock.

**Tests.** `TestBlockWithoutTimeReturnsOnlyFromAnotherCluster`, `TestUnblockByALateClockOutlastsARestore`.
