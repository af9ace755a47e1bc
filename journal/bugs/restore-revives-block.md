# A restore revives a block that was lifted (partly fixed)

**Found by** an independent tester (a model).

**Symptom.** A client was blocked, a task was backed up, and the client was unblocked. After a restore in the same cluster, it got `client_blocked` in that task until a second unblock.

**Cause.** The restored task trusts the flag in its backup.

**Fix.** From format 4, a client's record holds the wall time of its last block or unblock. A restore clears a block if the default task records a later unblock.
Always preferring the default task's flag was rejected, because it would also clear a later block in another cluster's backup.

**Limits.** A block stays if its unblock went through a node whose clock was behind the block's time.

**Cost.** 7 bytes in the record of each client that was ever blocked or unblocked.

**Tests.** `TestRestoreKeepsUnblockThatFollowedBackup`, `TestRestoreOrdersBlockAndUnblockOfTwoClustersByTime`.

**Second symptom.** An independent tester (a model) showed that a restore still revived the block in a cluster without a default task that was upgraded from 0.3.0, although the block, the backup and the unblock all follow the upgrade.
The default ledger publishes no catalog there, so it stayed below format 4 until a task was added, and recorded no time for the unblock.

**Second fix.** Once any task has format 4, a block or an unblock in a ledger without a task carries its time. Such a command has format 4, and raises that ledger's format.
Tests: `TestRestoreKeepsUnblockInUpgradedClusterWithoutDefaultTask`, `TestBlockKeepsFormatWhileUpgradeIsPending`.

[A block of 0.3.0](restore-revives-block-without-time.md) has no time.
