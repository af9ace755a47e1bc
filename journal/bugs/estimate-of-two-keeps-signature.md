# A centroid that was estimated from two samples was one client's signature

**Found by** an independent tester (a model). After the discard of a lost centroid, or an erasure in state of 0.3.0, a backup held an erased client's signature with a cosine of 1.000.

**Cause.** The estimate discounts outliers against the median radius around one of the signatures. For two, that median is the center's own 0, so the other got no weight. An estimate has no owner, so no erasure found it.

**Fix.** Of two signatures, the larger is an outlier only at four times the smaller's norm from it. In the tester's scripts the cosines are now 0.94 to 0.95, as in the control, in 6 of 6 runs. `TestEstimateOfTwoSignaturesIsTheirMeanUnlessOneIsAnOutlier` failed before.

**Open.** With such an outlier, or with three signatures of unequal norms, one client still has over 90% of the weight. An independent tester (a model) measured 93.5%. `TestLostCentroidIsNotDominatedByOneOfThreeSignatures` is the expected failure.

**Undone attempt.** Such an estimate was refused. An independent tester (a model) showed that an unrelated erasure then removed a small merged community's model in 13 of 15 runs, whose loss rose from 30% of the initial model's to between 100% and 214%. A cap on the share might avoid both, and was not tried.
