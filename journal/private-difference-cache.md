# A cached difference revealed a client's group in a private task

**Found by** the developers, in the fix of [the model cache](private-model-cache.md).

**Symptom.** A packed difference that another client had requested arrived without the delay of its encoding, and even while the node redirected the others for load.

**Cause.** The difference and its base were cached on request. There are too many pairs of models to cache them all.

**Fix.** In a private task, each request encodes both. A model's difference from itself, which a check-in returns, is cached together with all current models.

**Cost.** Each such download takes two encodings from the budget of about half a core. At 1.4 million parameters a node serves about 12 a second, and redirects the others to the whole model, which has about twice the bytes.

**Limit.** The base is read through the blob cache, so one read of a disk or of peers can still depend on an earlier request.

**Test.** `TestPrivateModelCacheDoesNotRevealRequestedDifference`, which was an expected failure.
