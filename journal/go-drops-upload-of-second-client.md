# A Go client dropped another one's pending upload (partly open)

**Found by** the independent tester `outbox` (a model). It is a regression of the rollback of a failed save.

**Symptom.** One `Client`'s save and rollback failed on a full disk. A second one of that store repeated the update offline, and got `ErrUploadPending`. The first one's next call emptied the outbox.

**Cause.** The first one remembers its unsaved upload by sequence number, ticket and body, which the repetition shares.

**Fix.** It remembers the upload only if the store holds it, or cannot be read. That costs one read after two failed writes. `TestUnwrittenSaveDoesNotDropUploadOfSecondClient` fails without the fix.

**Open.** If that read fails too, the two are still indistinguishable: `TestFailedRollbackDoesNotDropUploadOfSecondClient` is an expected failure. An identifier for each save was not tried.
