# Raft's ticker could crash the race detector (K62)

**Found by** the developers; [the cause](../verification.md#a-crash-of-the-race-detector) is two goroutines that each run an expired timer of one `synctest` bubble.

**Fix.** A goroutine that always waits on the ticker forwards its ticks to the Raft loop (`syncutil.StartTicker`).

**Measurement.** A runtime with a print statement in `maybeRunChan` counted such reads, in one run each. The tests of `serve/node` had 25, all in the Raft loop, and none after the fix.
Those of `faulttest` had none before or after, and those of `consensus`, `transport`, `payload` and `blob` none before. The crash itself was not reproduced.

**Test.** None fails without the fix, since that needs the changed runtime. `TestTickerCoalescesMissedTicksAndKeepsItsPhase` checks the timing.

**Cost.** One more goroutine switch every 10 ms.
