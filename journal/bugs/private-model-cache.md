# The model cache revealed a client's group in a private task (K44)

**Found by** the developers, who documented it with the feature.

**Cause.** A node encoded a model at the first request for it, so a fast download showed that another client of that group had used the node. The latency was not measured.

**Fix.** In a private task, a request for a current model that is not cached first caches all current models of that encoding, in the order of their names.

**Cost.** That request takes up to 1 s longer, and each encoding holds up to 128 MiB of the cache.

**Test.** `TestPrivateModelCacheDoesNotRevealRequestedGroup`, which fails without the fix.

**Still open.** Models beyond those two limits, earlier models, and packed differences are cached on request (`TestPrivateModelCacheDoesNotRevealRequestedDifference`).
A difference exists for each pair of models, and without a cache each download would pay for its encoding.
