# A new leader resets the step timeout

**Found by** an independent tester (a model), as a lead.

**Symptom.** After their leader restarted, three CPU-saturated nodes took 33 s for an epoch, and refused all uploads with "publication is stalled".
That occurred in 1 of 3 runs on a loaded host, and in neither of 2 controls. No update was lost.

**Cause.** `getInitialTimeout` depends on `driver.lastDuration`, which each leadership starts at zero. So a long step times out after 4, 8 and 16 s, and a cancelled `SumSlice` loses its partial sum.

**Test.** `TestNewLeaderKeepsStepTimeoutOfSlowEpochs`. With blob syncs of 11 s, an established leader publishes at its first attempt, and a new one does so only with the fix.
It shows the reset in `AdvanceSeeds`. It does not reproduce the CPU saturation or the refusals, so the reset remains only their probable cause.

**Fix.** The capacity reports, which the voters exchange every second, carry the duration of the last successful attempt. A new leader derives its timeout from it,
even after a restart. No stored format changes.

**Cost.** After slow epochs, a new leader waits up to 15 s instead of 4 s for a worker that is reachable but unresponsive. Steps that take longer than that are still repeated,
as are those of the first epoch after all nodes have restarted.

**Rejected.** The limiter's times from seal to publication include outages and failed attempts, and a restart clears them.
