# Each closed Go or C client kept a model and the frozen tensors in memory

**Found by** the independent tester `clients` (a model): R4.6.

**Symptom.** 34 MiB more after each job of a C app, with 32 MiB of frozen tensors.

**Cause.** The cleanup that removes a model's weak pointer captured the whole cache. The cache holds the latest model strongly, so the runtime kept both reachable.

**Fix.** The cleanup holds only the map of weak pointers, which is a separate allocation. Purging the cache in `Close` would have left the cycle for a download that ends later. It costs nothing.

**Test.** `TestClosedClusterRetainsNoModel`.
