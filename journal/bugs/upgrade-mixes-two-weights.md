# One epoch of a rolling upgrade mixed two weights

**Found by** the independent tester `chronicle` (a model). Equal updates got the coefficient 2 through an upgraded node and 1 through one of 0.4.0, so one of five clients had half of a release's squared norm.

**Cause.** [The fix for idle clients](idle-clients-slow-a-group.md) raised `minMeanWeight`, which every node uses to sum its own updates.

**Fix.** An update that was accepted in format 5 keeps the former value. The update's own record decides, since nodes can load one version's state before and after the format is raised.

**Elsewhere.** The rest of what a summing node derives was compared with 0.4.0, by reading: coefficients, slots, pulls and the layout of the sums are unchanged.
Only a node of 0.4.0 still adds the delta of [a mask](decayed-mask-stops-its-neighbors.md), as all did before.

**Test.** `TestUpdateOfFormat5HasTheWeightOfTheEarlierRelease`.
