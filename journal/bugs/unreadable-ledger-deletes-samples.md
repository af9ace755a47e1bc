# An unreadable ledger deleted the reviewer's samples

**Found** by the independent tester `storage` (a model), by reading, and then shown in process.

**Symptom.** A node whose ledger was closed at the periodic save, as on a full disk, deleted all of its stored signatures.
A later leader's reviewer then lacks them, which can retire a small community's seed.

**Cause.** A failed read of a client's record counted as an erasure.

**Fix.** The sample stays until a read succeeds. It is not used meanwhile, since the client may be erased.

**Test.** `TestSamplesOutlastUnreadableLedger`, which failed without the fix.
