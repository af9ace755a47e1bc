# Go applied an update twice after a failed fsync of a directory

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** `Upload` returned a plain error, the application called it again as documented, and the cluster applied two updates.

**Cause.** The rename had succeeded. Each call now reads the `FileStore` again, so the next `CheckIn` sent the first copy.

**Fix.** After a failed `SaveState`, `Upload` writes the previous state back, and its `Client` never sends the update.

**Reverted fix.** Sending the update unless the store was known not to hold it [lost updates](go-reports-unsaved-upload-as-pending.md).

**Failed attempt.** Returning `ErrUploadPending` without sending left the only copy in a file that was not durable, or in no file.

**Other libraries.** In Java and Python a check-in never sends the outbox, an upload refuses a full outbox, and a round sends it as its one upload.

**Test.** `TestUpdateIsAppliedOnceAfterFailedSave`.
