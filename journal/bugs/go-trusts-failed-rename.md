# Go sent an unsaved update after a rename that failed but took effect

**Found by** an independent tester (a model), as a regression of [the rollback by a rename](go-rollback-bypasses-custom-store.md). It made the state file's rename take effect and return `EIO`, as POSIX permits. The update and its repetition were both applied in 10 of 10 runs.

**Cause.** Every error without `ErrNotDurable` counted as proof that the file was unchanged.

**Fix.** The rollback is skipped only if a read shows that the file lacks the upload. An exceeded quota now also frees the rollback file, as a full disk does.

**Cost.** One more read after a failed save.

**Tests.** `TestFileStoreIsRestoredIfFailedRenameTookEffect` and the quota case of `TestUploadSucceedsWithoutDiskSpaceForRollbackFile` failed before. The tester's script now applies each update once, as does its control.
