# A missing log file was not detected

**Found by** the independent tester `history` (a model). Two of three nodes acknowledged updates and stopped. One lost its newest `.log` file, and started with the stale node. All 3 receipts were lost.

**Cause.** Pebble replays the WALs that it finds, and records nowhere which one is the newest. A test that deletes each file in turn showed a second case:
without the file that points to its manifest, Pebble starts a new database.

**Fix.** An empty file names the newest WAL, from before its first record. A store without that WAL, or with a WAL and no manifest, is damaged, so the node discards it and rejoins.

**Failed attempt.** At first the marker stayed in place during a start. Pebble deletes the replayed WALs before it creates the next, so a crash between the two made an intact store look damaged.
The start now removes the marker once it has checked it. The manifest's lowest unflushed number has the same gap, and was not used.

**Cost.** Three more fsyncs at a start, and one for each new WAL.

**What remains.** A WAL of 0.3.0, one that is lost together with the marker, and one that is lost after a crash within a start look like [an old image](bad-checksum-at-end-of-log.md).

**Tests.** `TestMissingFileIsDamageOrLosesNoRecord`, and `TestCrashAtAnyWriteOfOpenIsNoDamage` for the failed attempt.
