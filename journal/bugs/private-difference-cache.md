# A cached difference reveals a client's group in a private task (open)

**Found by** the developers, in the fix of [the model cache](private-model-cache.md).

**Symptom.** A packed difference that another client has requested arrives without the delay of its encoding.

**Cause.** The difference and its base are cached on request. There are too many pairs of models to cache them all.

**Failed attempt, undone.** Each request of a private task encoded both. At 1.4 million parameters a node then served about 12 a second, and redirected the others to the whole model.
An independent tester (a model) showed that one URL thus alternated between two bodies, so that an interrupted download started again: 7 of 18 failed, against 0 of 9.
Behind nginx, the nodes took 11 times the processor time. That is worse than a timing channel that the security guide already lists.

**Test.** `TestPrivateModelCacheDoesNotRevealRequestedDifference`, an expected failure.
