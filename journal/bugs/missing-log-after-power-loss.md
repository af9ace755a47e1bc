# A missing log file went undetected after a power loss

**Found** in the review of the known limits of 0.4.0 (K3). The triage (a model) reproduced it and wrote the prototype.

**Symptom.** After a power loss, a store whose newest write-ahead log was missing opened without an error, as an older image does.
Two such nodes, a one-node cluster or `--trust-disk` could then lose acknowledged entries.

**Cause.** The file with the number of synced commits was never synced, so it could be 30 s old and name a commit of an earlier log.

**Fix.** The first synced commit in each log also syncs that file. The durable number then always names a commit in the newest log
that has an acknowledged one.

**Cost.** One fsync for each log file. Syncing it with each commit would double the fsyncs of consensus.

**Test.** `TestMissingWALAfterPowerLossIsDamage`, with and without a rotation. It failed without the fix.
