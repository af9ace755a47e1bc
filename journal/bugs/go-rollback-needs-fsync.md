# Go's rollback of a failed save needed a successful fsync (partly open)

**Found by** an independent tester (a model), as a regression against 0.3.0 with two `Client`s of one `FileStore`.

**Symptom.** The fsync of the directory failed after the rename, and so did every later one. `Upload` reported the update as unsaved. When a second `Client` repeated it, it was applied twice, or lost if the device was offline.

**Cause.** The rollback was another `SaveState`, which stops at the fsync of its temporary file. The update stayed in the file, which each call reads again. The second `Client` sent it or reported it as pending, and the first one then removed it.

**Fix.** `Upload` first stores the previous state durably as `PATH.rollback`. The rollback renames that file, which needs no fsync, disk space or file descriptor. This applies [only to a plain `FileStore`](go-rollback-bypasses-custom-store.md).

**Cost.** Two more fsyncs for each upload with a `FileStore`, six instead of four. The median of 200 uploads to a local node was 7.0, 6.2 and 6.4 ms before, and 8.7, 9.5 and 7.8 ms after, on a shared machine.

**Measurement.** Real processes, with `EIO` from `strace` during one `Upload`: 7 fsync positions, online or offline, then the same `Client`, a second one or a restart, and no repetition or one of three kinds. The table counts those of the 168 cases in which the update was lost, applied twice, or sent although it was reported as unsaved.

| Fault | 0.3.0 | Before | After |
|---|---|---|---|
| One fsync fails | 12 | 0 | 0 |
| All later ones fail too | 12 | 14, of which 2 lost the update | 0 |
| All later renames fail too | 12 | 14, of which 2 lost the update | 14, of which 2 lost the update |

0.3.0 sends the unsaved update after a restart. Its second `Client` passes because it never reads the file again, which overwrites other pending uploads.

**Rejected designs.** A digest as the update's identifier cannot tell a repetition from a new, equal update, and a packed body differs at each encoding. Deleting the file loses the version floor. A hard link needs no fsync, but some file systems have none. `ErrUploadPending` for an update that is not durable [lost updates](go-reports-unsaved-upload-as-pending.md).

**Open.** Any other `Store` still needs a successful second `SaveState`. If the rename and that fallback fail too, or the power fails before it is durable, the file equals one whose save succeeded, so no other `Client` can tell them apart. A commit marker only moves that ambiguity to the marker's fsync.
If the first `Client` did not remove the update, it would never be lost, but the common case of a single `Client` would apply it twice, which 0.3.0 does not.
`TestUnsavedUpdateIsNotSentAfterFailedRollbackAndRestart` and `TestUploadThatSecondClientReportedAsPendingSurvivesFailedRollback` are expected failures.

**Other libraries.** Python and Java admit one `Client` at a time and have no rollback, and their check-ins never send the outbox. On real processes, a failure of the last fsync of Python's commit leaves the update pending, as in 0.3.0: `has_pending_upload` is true and `upload` refuses. Its docstring now says so, as Java's does.

**Tests.** `TestUnsavedUpdateIsNotSentAfterFailedWritesAndRestart` and `TestSecondClientRepeatsUpdateOnceAfterFailedWrites` fail with the previous rollback. `TestFailedSaveRestoresPreviousState` checks the restored state.
