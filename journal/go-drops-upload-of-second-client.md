# A Go client dropped another one's pending upload

**Found by** the independent tester `outbox` (a model). It is a regression of the rollback of a failed save.

**Symptom.** One `Client`'s save and rollback failed on a full disk. A second one of that store repeated the update offline, and got `ErrUploadPending`. The first one's next call emptied the outbox.

**Cause.** The first one remembers its unsaved upload by sequence number, ticket and body, which the repetition shares.

**Fix.** It remembers the upload only if the save's error shows that the file was replaced, and [the rollback](go-rollback-needs-fsync.md) has failed.

**Failed attempt.** Reading the file after the two failed writes left the two uploads indistinguishable if that read failed too.

**Tests.** `TestUnwrittenSaveDoesNotDropUploadOfSecondClient`, `TestFailedRollbackDoesNotDropUploadOfSecondClient`.
