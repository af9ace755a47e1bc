# A Go client dropped another one's pending upload (partly open)

**Found by** an independent tester (a model). It is a regression of the rollback of a failed save.

**Symptom.** One `Client`'s save and rollback failed on a full disk. A second one of that store repeated the update offline, and got `ErrUploadPending`. The first one's next call emptied the outbox.

**Cause.** The first one remembers its unsaved upload by sequence number, ticket and body, which the repetition shares.

**Fix.** After a failed [rollback](go-rollback-needs-fsync.md) it remembers the upload only if the store holds it, or cannot be read. A plain `FileStore` skips both if the save's error shows that the file was not replaced.

**Open.** With a `Store` that embeds `FileStore`, the two uploads are indistinguishable if that read fails too. Trusting the error of such a `Store` [applied updates twice](go-rollback-bypasses-custom-store.md).

**Tests.** `TestUnwrittenSaveDoesNotDropUploadOfSecondClient`. `TestFailedRollbackDoesNotDropUploadOfSecondClient` is an expected failure.
