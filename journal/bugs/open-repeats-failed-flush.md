# A node could hang at its start after a flipped bit

**Found by** the same schedules as ledger-damage-found-late.md: 3 of 44 never ended. It was not shown on processes.

**Symptom.** A node that had recently installed a snapshot spun inside `pebble.Open`, and wrote 450 MB of warnings about one checksum.

**Cause.** Pebble logs an ingestion and completes it in a flush, which reads tables. `Open` waits for the flush of the replayed log, and repeats a failed one forever.

**Fix.** A snapshot is no longer ingested through the log. The installation waits for a flush of the memtable instead, and a damaged table is its error.

**A log of release 0.3.0** can still hold such a record. `pebble.Open` cannot be canceled, so the store blocks the flush in its event listener at the first checksum error, unlocks the directory and reports the damage.
That leaks one database's memory until the process ends. A read-only pass over all tables would avoid the leak, but cost every start a read of the whole ledger.
`TestOpenReturnsAfterFlippedBitDuringLegacyInstall` installs a snapshot with the Pebble option of 0.3.0, and fails once a flush has read the table 300 times.
A first version counted every read, and depended on the scheduling: other background work repeats failed reads too, without blocking `Open`.

**Tests.** `TestOpenReturnsAfterFlippedBitDuringInstall` failed without the fix. `TestInstallReturnsAfterAnyDiskError` covers the new wait.
