# A signature of unit norm always counted as repeated

**Found by** an independent tester (a model), with `library_pull.py flower 1 50`. Flower clients with new data and no evaluation reached an error rate of 0.32 to 0.38, against 0.17 in 0.3.0.

**Cause.** A group [detects new data](initial-pull-stops-learning-from-new-data.md) by a change of the signature's norm. Such a client's signature always has the norm 1, so the group gets the full pull toward the initial model.

**Fix.** The group tracks the norm of the signature's first half. The script's error rate is 0.17, in one run. The seven workloads without reports give the same table as before, with seed 1.

**Rejected.** A prototype added a projection to the norm. That sum is 0 for a signature of equal negative elements.

**Test.** `TestSmallUncheckedTaskWithUnitSignaturesLearnsFromNewData` fails without the fix.
