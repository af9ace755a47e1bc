# A centroid that was estimated from two samples was one client's signature

**Found by** the independent tester `coverage` (a model). After the discard of a lost centroid, or an erasure in state of 0.3.0, a backup held an erased client's signature with a cosine of 1.000.

**Cause.** The estimate discounts outliers against the median radius around one of the signatures. For two, that median is the center's own 0, so the other got no weight. An estimate has no owner, so no erasure found it.

**Fix.** Of two signatures, the larger is an outlier only at four times the smaller's norm from it. A lost centroid gets no estimate if one signature has 90% of the weight, which the independent tester `last` (a model) also showed with three of unequal norms.

**Cost.** Such a group counts as fewer than two samples.

**Tests.** `TestEstimateOfTwoSignaturesIsTheirMeanUnlessOneIsAnOutlier`, `TestLostCentroidIsNotDominatedByOneOfThreeSignatures` and `TestLostCentroidIsNotTheSignatureBesideAnOutlier` failed before. In the tester's scripts the cosines are now 0.94 to 0.95, as in the control, in 6 of 6 runs.

**Regression of the fix.** The share was first computed from the radii after the last pass, so 76% counted as 90%. The independent tester `final` (a model) found that. It now comes from the weights that were used, and `TestLostCentroidIsEstimatedBelowTheDominantShare` failed before.
