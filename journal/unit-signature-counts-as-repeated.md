# A signature of unit norm always counts as repeated (open)

**Found by** the independent tester `models` (a model), with `library_pull.py flower 1 50`. Flower clients with new data and no evaluation reached an error rate of 0.32 to 0.38, against 0.17 in 0.3.0.

**Cause.** A group [detects new data](initial-pull-stops-learning-from-new-data.md) by a change of the signature's norm. Such a client's signature always has the norm 1, so the group gets the full pull toward the initial model.

**Attempt.** A prototype tracked the norm plus the signature's projection on the unit vector of equal elements. The test passed, and the script's error rate fell from 0.32 to 0.17 in one run.
It is not merged, since no workload comparison has run. It also stores a further value of a client's signature, and the sum is 0 for a signature of equal negative elements, which is then not tracked.

**Test.** `TestSmallUncheckedTaskWithUnitSignaturesLearnsFromNewData` is an expected failure.
