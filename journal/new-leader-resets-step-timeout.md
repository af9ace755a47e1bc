# A new leader resets the step timeout (open)

**Found by** the independent tester `history` (a model), as a lead.

**Symptom.** After their leader restarted, three CPU-saturated nodes took 33 s for an epoch, and refused all uploads with "publication is stalled".
That occurred in 1 of 3 runs on a loaded host, and in neither of 2 controls. No update was lost.

**Cause.** `getInitialTimeout` depends on `driver.lastDuration`, which each leadership starts at zero. So a long step times out after 4, 8 and 16 s, and a cancelled `SumSlice` loses its partial sum.

**Test.** `TestNewLeaderKeepsStepTimeoutOfSlowEpochs`, an expected failure. With blob syncs of 11 s, an established leader publishes at its first attempt, and a new one does not.
It shows the reset in `AdvanceSeeds`. It does not reproduce the CPU saturation or the refusals, so the reset remains only their probable cause.

**Fix.** None was attempted. The limiter of each node knows the last times from seal to publication, but they include outages and failed attempts, and a restart clears them.
A timeout derived from them could delay the exclusion of an unresponsive worker after a failover. Replicating the duration of the last successful attempt would change the ledger's format.

`TestNewLeaderKeepsStepTimeoutOfSlowEpochs` counts attempts, so a fix that only keeps the partial sums would need another test.
