# An upgraded Go device could not connect on a full disk

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** `Connect` failed with a cache directory of 0.3.0 on a full disk.

**Cause.** The [cache key changed](clients-verify-task-of-body.md), so the reference is downloaded again, and the failed write was fatal.

**Fix.** A failure to replace an older release's file is ignored. Any other failed write is still an error, so that an unusable `CacheDirectory` is reported.

**Cost.** Each `Connect` downloads the reference until the write succeeds.

**Test.** `TestConnectSucceedsIfUnverifiedReferenceCannotBeReplaced`.

## An outbox of 0.3.0 in Java and Python

The same tester showed that each call resent such an update and then failed, until space was free. That outbox has no reserve for the write that empties it.

**Fix.** If that write fails, the outbox is empty in memory, and a later write stores that. The sequence number is already durable, so a restart only causes a duplicate.
SQLite without a journal would need no space, but a crash could then corrupt the local tensors.

**Cost.** The update's bytes stay on disk until that write.

**Tests.** `test_outbox_without_reserve_is_emptied_on_full_disk`, `test_next_write_stores_postponed_deletion` and `diskSpaceIsFreedBeforeOutboxIsEmptied`.

An independent tester (a model) found the same bug in Go. It has the same fix, for `ENOSPC`, and the test `TestOutboxWithoutReserveIsEmptiedOnFullDisk`.

**Regression in Go.** That fix identified the completed upload by its sequence number alone. An independent tester (a model) showed that, after a deletion of the state file, it hid and then overwrote another process's update with that number.
The client now also compares the ticket and the body, which it keeps in memory until its next write. Test: `TestCompletedUploadDoesNotHideAnotherWithSameSequence`.
