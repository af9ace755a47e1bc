# A missing log file was not detected without its marker

**Found by** the developers, who documented it with [the marker](missing-log-file.md). The documents of 0.3.0 promise to detect any missing file.

**Symptom.** A store of 0.3.0, or one that had also lost `NEWEST-WAL-N`, opened without the records of its missing WAL.

**Cause.** The marker was the only evidence that a WAL had been created.

**Fix.** The manifest names the lowest unflushed WAL. An intact store lacks a WAL from that number on only after a start that was interrupted between its flush and its new WAL.
The numbers of the options file and of the manifest show whether that can be the case. Otherwise the store is damaged, with or without a marker.

**Cost.** Each start reads the manifest once more.

**What remains cannot be detected.** Without a marker, two cases leave exactly the files of an intact store:

| The missing WAL | The intact store |
|---|---|
| Follows another unflushed one, which is common in the first 16 MiB after a start | Was closed before the write that filled the memtable. Pebble ends the WAL with the same trailer |
| Is the first after a flush that also replaced the manifest | Had its start interrupted |

Treating those as a [bad checksum](bad-checksum-at-end-of-log.md) was rejected without an implementation. The first matches every store that 0.3.0 closed, so no bare majority could restart after an upgrade.

**Tests.** `TestMissingWALOfStartOrFlushIsDamageWithoutMarker` fails without the fix. `TestCrashAtAnyWriteOfOpenIsNoDamageAndHidesNone` also opens each store without its marker.
Expected failure: `TestMissingWALAfterUnflushedWALIsDamageWithoutMarker`.

**On processes.** Of 14 stores of 0.3.0 without their WALs, none was detected before the fix and all after it. None of 56 intact ones, most from killed starts, was discarded.
