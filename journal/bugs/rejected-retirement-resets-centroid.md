# A rejected retirement reset a lost centroid

**Found by** an independent tester (a model).

**Symptom.** The operation failed, but the centroid had changed.

**Cause.** The steps store the replacement before the operation is validated.

**Fix.** If the epoch rejects every operation, it publishes the former digest and state again. The next epoch then stalls until a discard. An epoch that also has an erasure or an accepted operation keeps the reset, with its event, since those edits used the replacement.

**Test.** `TestRejectedRetirementDoesNotResetLostCentroid`. It replaces the test that expected the event of such a reset.
