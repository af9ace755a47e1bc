# After the reset of a centroid, its clients got the initial model

**Found by** an independent tester (a model).

**Symptom.** They moved to another group in 4 of 5 runs.

**Cause.** The new centroid was random.

**Fix.** The leader estimates it from the samples that the voters store for the reviewer, without those of erased clients. In a private task these are the cohort's.

**Test.** `TestClientKeepsTrainedModelAfterCentroidReset`.

**Open.** With fewer than two stored samples the centroid is still random (`TestClientKeepsTrainedModelAfterCentroidResetWithoutSamples`). On processes that happened when all nodes were killed in the first minute, before they had saved any.
