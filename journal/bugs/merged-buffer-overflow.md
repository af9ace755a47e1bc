# A merge of two valid buffers gave NaN

**Found by** an independent tester (a model), with `merge_overflow_stalls_epoch.py`.

**Symptom.** Every attempt of the epoch failed with `parallel: vector has a non-finite value`, also after a restart.

**Cause.** One client had an ordinary contribution in one group, and one of about 1e-39 in the other. The fold scales row sums by a ratio of squared norms, which overflowed in its conversion to float32, and was multiplied by 0.

**Fix.** `Sums.addValues`, through which a fold adds every vector, multiplies in float64 if the factor exceeds float32. Other results keep their bits.
0.3.0 refused to store the NaN, so no stored vector needs a repair.

**Test.** `TestMergeOfOneClientsTinyAndOrdinaryContributionsIsFinite` found NaN in two vectors before the fix.

**Cost.** None on the [recorded workloads](unconfirmed-evaluation-offers.md).
