# A backup was cut by its node's limits and by restarts (K15)

**Found by** independent testers (models).

| Trigger | Cause | Fix | Test that fails without it |
|---|---|---|---|
| The node is at `limits.max_connections` | The connection with the oldest request was closed | An admin request pins its connection | `TestIdleConnectionsDoNotEvictBackup` |
| The reader pauses for 70 s | Each write had the clients' deadline | A backup's writes have none, and nginx waits 7 days | `TestBackupOutlastsPausedReader` |
| A rolling restart | A restarted node collected blobs before the reader renewed its lease | It collects no blob for 11 s, unless its disk is full | `TestBackupOutlastsRollingRestart` |

**Cost.** A reader that never continues holds one of a task's two backup slots, and its disk space, until its connection ends. A restarted node keeps up to 11 s of garbage.

**Lead.** `renewLeases` counts zero replies as success. That loses nothing: a collected blob fails the backup with an error.

**Second find.** An independent tester (a model) paused `curl`, which uses HTTP/2, for 260 s, and the connection's own write timeout cut the backup.
A backup now suspends the write deadlines of its TLS connection (`TestSuspendedWriteDeadlineDoesNotExpire`). Unencrypted HTTP/2, which only loopback offers, keeps that timeout.
