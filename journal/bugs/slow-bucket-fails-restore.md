# A restore from a slow bucket failed as an invalid backup

**Found by** the independent tester `buckets` (a model): `slow_bucket_fails_restore.py`. Release 0.4.0 has it too. One download of 35 s, or a link of 6 Mbit/s, failed every restore, although `--verify` passed.

**Cause.** The command sends nothing while it downloads eight objects, and a node ends a request that is silent for `limits.transfer_timeout`.

**Fix.** While it waits for the destination, the command sends a record without entries each second. That is valid in every format, so no node changes. The request starts once the manifest is read.

**Rejected.** A temporary file needs the backup's size on the operator's disk. A timeout of 11 minutes for restores would let a dead command hold its task that long, and not help behind a proxy.

**Cost.** One empty ledger command for each second of waiting.

**Test.** `TestRestoreAcceptsTheRecordsThatBridgeASlowDestination`. It uses the new method, so only the script was run on the old code.
