# A failed write removed the reserve of a pending upload

**Found by** an independent tester (a model), as a regression.

**Symptom.** After a failed fsync of the directory, the disk filled. Go could not empty its outbox, and each check-in failed with `ENOSPC`. Java lost its reserve too.

**Cause.** Both libraries freed the reserve after any failed write, also if the file held an update.

**Fix.** After a failed write they read the file, and free the reserve only if it holds no update.

**Limit.** On real processes Java now keeps its reserve and recovers. Go [rolls that upload back](go-reports-unsaved-upload-as-pending.md), so it has an empty outbox and no reserve when the disk fills. Its check-ins still fail then, as in 0.3.0, because it cannot store a higher version floor: `TestCheckInWithEmptyOutboxSucceedsOnFullDisk` is an expected failure.

**Test.** `TestFailedSaveKeepsReserveOfPendingUpload`, `failedWriteKeepsReserveOfPendingUpdate`.
