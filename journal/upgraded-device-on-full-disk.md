# An upgraded Go device could not connect on a full disk

**Found by** the independent tester `clients` (a model), as a regression against 0.3.0.

**Symptom.** `Connect` failed with a cache directory of 0.3.0 on a full disk.

**Cause.** The [cache key changed](clients-verify-task-of-body.md), so the reference is downloaded again, and the failed write was fatal.

**Fix.** A failure to replace an older release's file is ignored. Any other failed write is still an error, so that an unusable `CacheDirectory` is reported.

**Cost.** Each `Connect` downloads the reference until the write succeeds.

**Left.** Java and Python cannot empty an outbox that 0.3.0 wrote until space is free, because it has no reserve. Nothing is lost. `test_outbox_without_reserve_is_emptied_on_full_disk` is the expected failure.

**Test.** `TestConnectSucceedsIfUnverifiedReferenceCannotBeReplaced`.
