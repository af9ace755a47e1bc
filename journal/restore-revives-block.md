# A restore revives a block that was lifted (partly fixed)

**Found by** the independent tester `tester-history` (a model).

**Symptom.** A client was blocked, a task was backed up, and the client was unblocked. After a restore in the same cluster, it got `client_blocked` in that task until a second unblock.

**Cause.** The restored task trusts the flag in its backup.

**Fix.** From format 4, a client's record holds the wall time of its last block or unblock. A restore clears a block if the default task records a later unblock.
Always preferring the default task's flag was rejected, because it would also clear a later block in another cluster's backup.

**Limits.** A block from before format 4 has no time, and stays. So does one whose unblock went through a node whose clock was behind the block's time.

**Cost.** 7 bytes in the record of each client that was ever blocked or unblocked.

**Tests.** `TestRestoreKeepsUnblockThatFollowedBackup`, `TestRestoreOrdersBlockAndUnblockOfTwoClustersByTime`.

**Open.** The independent tester `recovery` (a model) showed that a restore still revives the block in a cluster without a default task that was upgraded from 0.3.0, although the block, the backup and the unblock all follow the upgrade.
The default ledger publishes no catalog there, so it stays below format 4 until a task is added, and records no time for the unblock. A second unblock lifts the block.
Raising that ledger's format after an upgrade has not been tried. Expected failure: `TestRestoreKeepsUnblockInUpgradedClusterWithoutDefaultTask`.
