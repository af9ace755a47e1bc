# The Java client retained mappings of deleted files

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** 50 MB stayed mapped after five state directories were deleted.

**Cause.** [`FrozenTensorLog`](java-checksum-mixes-models.md) evicted a directory's entry only beyond 1,024 entries.

**Partial fix.** `Client.close` removes the entries of deleted directories and garbage-collected learners. With weak references, the restored model would depend on garbage collection.

**Cost.** `close` checks the existence of up to 1,024 directories.

**Left.** A mapping stays until a `Client` is closed after the deletion and the learner's collection. Expected failure: `deletionOfLastDirectoryReleasesReference`.

**Test.** `closeReleasesReferenceOfDeletedDirectory`.
