# One epoch of a rolling upgrade mixed two weights

**Found by** the independent tester `chronicle` (a model). Equal updates got the coefficient 2 through an upgraded node and 1 through one of 0.4.0, so one of five clients had half of a release's squared norm.

**Cause.** [The fix for idle clients](idle-clients-slow-a-group.md) raised `minMeanWeight`, which every node uses to sum its own updates.

**Fix.** An update that was accepted in format 5 keeps the former value. The update's own record decides, since nodes can load one version's state before and after the format is raised.

**Elsewhere.** The rest of what a summing node derives was compared with 0.4.0, by reading: coefficients, slots, pulls and the layout of the sums are unchanged.
Only a node of 0.4.0 still adds the delta of [a mask](decayed-mask-stops-its-neighbors.md), as all did before.

**Test.** `TestUpdateOfFormat5HasTheWeightOfTheEarlierRelease`.

**Wrong first version.** The engine took any update without a gap for one of format 5, which gave its own tests the former weight. Seed 20 of `TestRandomHistoriesKeepEveryGuarantee` then failed: a child that had started from a diverged model released one client with 0.52 of the change.
That seed is known to fail on 0.4.0. The driver now sets the flag, and the histories have the weights of format 6 again. The excess with the former weights is [a loss of float32 precision](intermittent-tests.md), and is not fixed.
