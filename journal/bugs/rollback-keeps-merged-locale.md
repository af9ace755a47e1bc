# The rollback of a merge left the merged locale with the successor

**Found by** an independent tester (a model), with `rollback_keeps_merged_locale.py`.

- **Symptom.** After the rollback, new Welsh devices without data got the English model, with an error of 1.40 against 0.05, until about 24 Welsh clients had uploaded again.
- **Cause.** A merge adds the locale counts. Its checkpoint had none, since their masks refer to clients, so a rollback could not separate them.
- **Fix.** A checkpoint keeps the disclosed counts, without their clients' bits. The restored group gets its own, and the successor keeps its former share of each.
- **Test.** `TestRollbackOfMergeRestoresLocalesOfBothGroups`.
- **Cost.** Up to 32 counts in a fold's checkpoint.
- **Limit.** A checkpoint of 0.3.0 has no counts, and a locale that was undisclosed at the merge is not separated. Both decay as before.
