# A restore revived a lifted block of 0.3.0 (partly fixed)

**Found by** the developers, in the fix of [revived blocks](restore-revives-block.md).

**Symptom.** A client was blocked under 0.3.0. After the upgrade, a backup, an unblock and a restore, it got `client_blocked` again.

**Cause.** Such a block has no time, so no unblock counted as later.

**Fix.** A backup of format 4 gives it the backup's time. That is an upper bound, so a restore clears no block that followed the unblock. It costs 7 bytes for each such block.

**Test.** `TestRestoreKeepsUnblockOfBlockWithoutTime`, which was an expected failure.

**Open.** A backup of format 3 names neither its time nor its cluster. It has the same bytes whether this cluster wrote it before the unblock, or a copy that still runs 0.3.0 blocked the client afterwards.
So no rule is right for both, and the block stays until a second unblock. Expected failure: `TestRestoreOfLegacyBackupKeepsUnblock`.
