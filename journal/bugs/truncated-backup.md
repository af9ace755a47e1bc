# A truncated backup replaced a complete one

**Found by** an independent tester (a model).

**Symptom.** Behind a proxy that uses HTTP/1.0 upstream, a node that died during a backup gave "Wrote acfl.backup" and exit status 0.

**Cause.** `Admin.Backup` took any clean end of the body for the end of the backup.

**Fix.** It verifies each frame's checksum and the last record while it copies, so the check covers a file, standard output and the Go library.
The frames moved to `internal/base/backupframe`, which the client may import; the restore uses the same code. The format is unchanged.

**Cost.** The caller hashes the stream, and holds one record in memory. A CLI refuses a backup format that is newer than itself.

**Tests.** `TestBackupFailsUnlessItsStreamIsComplete` cuts and flips a stream at every byte, and failed before the fix. `TestBackupOfEachReleaseIsComplete` reads the fixtures.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
