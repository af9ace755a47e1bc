# A restore revives a block that was lifted

**Found by** the independent tester `tester-history` (a model).

**Symptom.** A client was blocked, a task was backed up, and the client was unblocked. After a restore in the same cluster, it got `client_blocked` in that task until a second unblock.

**Cause.** The restored task trusts the flag in its backup.

**Open.** The default task records the unblock, but neither record has a time or names its cluster. Preferring the default task's would also lift a later block in another cluster's backup,
so that was not built. The manual asks for the unblocks to be repeated after a restore. Expected failure: `TestRestoreKeepsUnblockThatFollowedBackup`.
