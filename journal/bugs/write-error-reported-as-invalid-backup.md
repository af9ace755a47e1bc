# A failed write was reported as an invalid backup

**Found by** an independent tester (a model).

**Symptom.** `acfl backup - >/dev/full` printed `invalid backup: record 3: write ...`.

**Cause.** `io.TeeReader` passes a write error to the verification as a read error.

**Fix.** `Admin.Backup` records the write error and returns it.

**Cost.** None.

**Tests.** `TestBackupReturnsWriteErrorUnchanged`.
