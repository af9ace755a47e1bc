# The supplied nginx stored a body under another task's ETag

**Found by** an independent tester (a model).

**Symptom.** After a partition had healed, every new device still got a deleted task's reference from the cache.

**Cause.** The cache key has the ETag of a `HEAD`, and the body came from a separate `GET`, possibly of another node.

**Fix.** A body is stored only if its own ETag is that of the key. The key has a new prefix, so no earlier entry is served.

**Cost.** The cache starts empty once.

**Test.** `TestNginxStoresNoBodyUnderAnotherETag`, which failed before the fix.
