# An unreadable checkpoint delayed every sixteenth epoch

**Found by** an independent tester (a model), as a lead from reading.

**Symptom.** In a test on simulated nodes, an epoch took 13 s, and the group's later checkpoints were never archived.

**Cause.** Archiving only saves space, yet its failure failed the attempt until that had lasted 10 s.

**Fix.** It skips that checkpoint.

**Test.** `TestUnreadableCheckpointFailsNoAttempt`.
