# One client supplies 78% of the release of a buffer of 0.3.0 (open)

**Found by** the independent tester `models` (a model), with `upgrade_exceeds_share.py --upgrade`. The control gives 41%. It is no regression.

**Cause.** Such a buffer has no [sketches](parallel-deltas-dominate-release.md), so `ZeroSketches` stores each slot's parallel norm as its estimate. That overstates the clients with orthogonal deltas, which then hide a dominant one.

**Failed attempt.** A prototype stored the orthogonal norm as the estimate, and kept the parallel one as the bound. Every client with many deltas then seemed dominant.
The script had no release within 200 epochs, even with only orthogonal deltas.

**Test.** `TestParallelDeltasOfLegacyBufferDoNotDominateRelease` is an expected failure.
