# The upgrade's gate missed the return of the last node of 0.3.0

**Found by** an independent tester (a model).

**Symptom.** With epochs of 60 s, the last node of 0.3.0 was paused for 25 s and served for 8 s. A flush during a second pause of 5 s ended the upgrade, and that node exited.

**Cause.** Once [its gate](rolling-upgrade-stalls-publication.md) had opened, a leader looked for earlier voters only at a seal, and ignored a silent one. It did not look between the attempts of an epoch.

**Fix.** The leader passes the gate before every attempt, unless it did so within one poll interval.

**Cost.** If a voter stays down, the first epoch of this release can wait 15 s more, and so can each slow or late repetition of its attempt.

**Limit.** A voter that returns during the successful attempt is too late.

**Tests.** `TestReturnOfEarlierVoterRestartsAbsenceTimeout` and `TestGateClosesAgainIfEarlierVoterReturnsBetweenAttempts` fail without the fix. `TestSealedEpochWaitsForOnlyOneAbsenceTimeout` bounds the cost.
The finder's script showed the bug before the fix, and passed after it.
