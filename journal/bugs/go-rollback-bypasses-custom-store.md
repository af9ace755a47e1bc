# Go's rollback bypassed the methods of a custom Store

**Found by** an independent tester (a model), as a regression of [the rollback by a rename](go-rollback-needs-fsync.md).

**Symptom.** A `Store` embedded `FileStore` and overrode `SaveState` and `LoadState`. After a failed save, a store with a mirror or another path applied the update twice. A store that encodes its state got a plain file renamed over it, and every later call failed. If its error did not wrap `ErrNotDurable` and the rename failed, the same `Client` sent the unsaved update.

**Cause.** The rollback methods were part of an interface, which such a type satisfies by embedding. The tests injected their faults through such a type, and even replaced the rename, so they also passed with a `SaveState` in its place.

**Fix.** Only the exact types `FileStore` and `*FileStore` use the rename, and only their errors are trusted. Any other `Store` gets the second `SaveState` and the read, as before the rename was introduced. A `FileStore` falls back to them if its rollback file cannot be written or renamed, and repeats the save without that file after `ENOSPC`. So the copy no longer fails an upload with a file name of 243 bytes, or on a disk that has exactly enough space.

**Measurement.** Real processes. The table counts cases with a duplicate update or an unusable store. The first column is the tester's measurement, as is the second in the rows with fsync faults.

| Store and fault | Rename for all | No rename | Now |
|---|---|---|---|
| Encoding, 24 disk sizes | 16 | 0 | 0 |
| Mirrored, 22 disk sizes | 15 | 0 | 0 |
| Encoding, fsync faults | 8 of 30 | 1 of 20 | 1 of 20 |
| Other path, fsync faults | 4 of 30 | 1 of 20 | 1 of 20 |
| Error without `ErrNotDurable`, failed rename | 3 of 3 | 0 | 0 |
| Embedding without overrides, fsync faults | 0 of 30 | 1 of 20 | 1 of 20 |
| `FileStore`, each system call fails or is killed | 1 of 337 | not repeated | 0 of 337 |

**Cost.** A type that embeds `FileStore` without overriding it loses the rename, since Go cannot tell it from one that overrides.

**Open.** With such a type, if a save fails after its rename and every later fsync fails too, a restart or a second `Client` can send the unsaved update. A second `Client` that repeats it applies it twice, or loses it while offline. 0.3.0 fails after the restart too, but not with that second `Client`, because it never reads the file again. Removing the lock and the read from these types would let one `Client` overwrite another's pending upload without any fault. `TestUnsavedUpdateIsNotSentAfterFailedRollbackAndRestart` and `TestFailedRollbackDoesNotDropUploadOfSecondClient` are expected failures.

**Tests.** `TestFailedSaveRestoresPreviousState` and `TestUpdateIsAppliedOnceAfterFailedSave` fail if an embedding type gets the rename. `client/rollback_test.go` injects its faults below a plain `FileStore`, and fails if a `SaveState` replaces the rename.
