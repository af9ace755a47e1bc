# A missing log file was not detected

**Found by** an independent tester (a model). Two of three nodes acknowledged updates and stopped. One lost its newest `.log` file, and started with the stale node. All 3 receipts were lost.

**Cause.** Pebble replays the WALs that it finds, and records nowhere which one is the newest. A test that deletes each file in turn showed a second case:
without the file that points to its manifest, Pebble starts a new database.

**Fix.** An empty file names the newest WAL, from before its first record. A store without that WAL, or with a WAL and no manifest, is damaged, so the node discards it and rejoins.

**Failed attempts.** At first only a later WAL excused the missing one. Pebble deletes the replayed WALs before it creates the next, so a crash between the two made an intact store look damaged.
Then the start removed the marker after its check. An independent tester (a model) showed that a start on a full disk left the WAL unprotected, and that a start of 0.3.0, which keeps the marker, still had the gap.
Then the marker stayed, and a manifest with a later file number excused the WAL. An independent tester (a model) showed that a start after an interrupted one creates such a manifest beside a live WAL.
Now the manifest's lowest unflushed WAL number decides, by which Pebble itself deletes WALs.

**Cost.** One more fsync for each new WAL.

**What remains.** A WAL of 0.3.0, and one that is lost together with the marker, [can](missing-log-file-without-marker.md) look like [an old image](bad-checksum-at-end-of-log.md).

**Tests.** `TestMissingFileIsDamageOrLosesNoRecord`, and `TestCrashAtAnyWriteOfOpenIsNoDamageAndHidesNone` for the failed attempts.
