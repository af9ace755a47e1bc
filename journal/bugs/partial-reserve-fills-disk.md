# A partial reserve file filled a device's disk

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** With 100 KiB free, a Python upload failed, and so did every later check-in. 0.3.0 completed each round.

**Cause.** The [reserve](outbox-on-full-disk.md) of 128 KiB was mandatory, and stayed after its own or the outbox's failed write. Go and Java also kept theirs.

**Fix.** Python writes the outbox first, and omits a reserve that does not fit. Go and Java delete theirs after a failed write.

**Cost.** Without a reserve, Python may empty the outbox only in memory. An upload in Go or Java still needs 16 KiB more than in 0.3.0.

**Tests.** `test_upload_succeeds_without_space_for_reserve`, `TestFailedSaveLeavesNoReserve` and `failedWriteLeavesNoReserve`.
