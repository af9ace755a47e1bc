# An idle group's lost buffer could not be discarded

**Found by** the independent tester `recovery` (a model).

**Symptom.** The discard was rejected, and every backup failed.

**Cause.** Only a failed step marked a buffer, and a step without updates does not read it.

**Fix.** While a discard is pending, the step of a group without updates checks its buffer too. There is still no alarm.

**Test.** `TestDiscardRemovesLostBufferOfIdleGroup`.

## Open: the discard of a stalled epoch misses idle groups

**Found by** the independent tester `discard` (a model).

**Symptom.** Several buffers are lost, and an update of one group stalls the epoch. The discard ends the stall, but backups fail until another discard.

**Cause.** An owner reuses the steps that it saved before the discard (`findSteps`), so it does not check their buffers.

**Not fixed.** Repeating those steps once a discard is pending would write their blobs again, which needs disk space.

**Test.** `TestDiscardOfStalledEpochRemovesLostBufferOfIdleGroup`, an expected failure.

## Open: while a voter is down

**Found by** the independent tester `discard` (a model). No fix was tried, and each test is an expected failure.

| Symptom | Cause | Test |
|---|---|---|
| A discard does not estimate an idle group's lost `squares`. Its next update stalls the task until another discard. No update is dropped | `advanceSeed` ignores the names that `markLostBuffer` returns | `TestDiscardEstimatesSquareSumsOfIdleGroupWhileVoterIsDown` |
| With about 40 marked buffers and a round trip of 60 ms, an upload and a flush take 4 to 12 s instead of 0.6 s | `advanceSeed` reads each marked buffer and confirms its loss in series, in every epoch, although no removal is possible | `TestMarkedBuffersDoNotSlowEpochsWhileVoterIsDown` |
