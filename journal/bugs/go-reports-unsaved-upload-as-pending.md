# Go returned `ErrUploadPending` for an update that was not durable

**Found by** an independent tester (a model), as a regression of [an earlier fix](failed-directory-sync-applies-update-twice.md).

**Symptom.** An offline device got `ErrUploadPending`, `Resume` found an empty outbox, and the update was lost. The triggers were `EMFILE`, or a failed fsync of the directory and then a power failure.

**Cause.** After a failed `SaveState`, `Upload` treated an unreadable or unsynchronized store as holding the update.

**Fix.** As in 0.3.0, `Upload` returns the plain error, and that `Client` never sends the update. It writes the previous state back. If that fails too, each later call that reloads the update ignores it and repeats the write.

**Cost.** Until the previous state is durable again, another `Client` can send the update, so a repeated `Upload` is applied twice, as in 0.3.0. After a failed rollback, a byte-identical upload that another `Client` stores under the same ticket and sequence number is taken for the unsaved one and discarded.

**Test.** `TestUpdateIsAppliedOnceAfterFailedSave`. On real processes, all 18 combinations of storage and network faults apply the update once. `TestUnsavedUpdateIsNotSentAfterFailedRollbackAndRestart` is an expected failure.

[A later fix](go-rollback-needs-fsync.md) replaced the second write of a plain `FileStore` by a rename, which removes most of that cost.
