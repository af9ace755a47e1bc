# A node could hang at its start after a flipped bit

**Found by** the same schedules as ledger-damage-found-late.md: 3 of 44 never ended. It was not shown on processes.

**Symptom.** A node that had recently installed a snapshot spun inside `pebble.Open`, and wrote 450 MB of warnings about one checksum.

**Cause.** Pebble logs an ingestion and completes it in a flush, which reads tables. `Open` waits for the flush of the replayed log, and repeats a failed one forever.

**Fix.** A snapshot is no longer ingested through the log. The installation waits for a flush of the memtable instead, and a damaged table is its error.

**Limit.** A log that release 0.3.0 left with such a record can still cause it. Emptying the directory ends that. `TestOpenReturnsAfterFlippedBitDuringLegacyInstall` is its expected failure: it installs a snapshot with the Pebble option of 0.3.0, and restores the bit after a flush has read the table 300 times, so that `pebble.Open` returns.
A first version counted every read, and depended on the scheduling: other background work repeats failed reads too, without blocking `Open`.

**Tests.** `TestOpenReturnsAfterFlippedBitDuringInstall` failed without the fix. `TestInstallReturnsAfterAnyDiskError` covers the new wait.
