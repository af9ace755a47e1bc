# One client supplies 78% of the release of a buffer of 0.3.0

**Found by** an independent tester (a model), with `upgrade_exceeds_share.py --upgrade`. The control gives 41%. It is no regression.

**Cause.** Such a buffer has no [sketches](parallel-deltas-dominate-release.md), so `ZeroSketches` stores each slot's parallel norm as its estimate. That overstates the clients with orthogonal deltas, which then hide a dominant one.

**Failed attempt.** A prototype stored the orthogonal norm as the estimate, and kept the parallel one as the bound. Every client with many deltas then seemed dominant.
The script had no release within 200 epochs, even with only orthogonal deltas.

**Fix.** The buffer knows the norm of its whole sum. What that has beyond the orthogonal norms of all slots is the most that the parallel deltas of any one client can have added,
unless clients cancel each other. So each bound is the slot's orthogonal norm plus that excess, and at most its parallel norm. With only orthogonal deltas there is no excess and no delay.

**Cost.** With one parallel client among 9, each with 12 updates, the release needs between 100 and 120 further rounds. The expected failure allowed 60, which its early release met, so
`TestParallelDeltasOfLegacyBufferDoNotDominateRelease` now allows 120 for that case, and none for the cases without a dominant client.
