# Concurrent `Connect` calls with one `CacheDirectory` fail

**Found by** the independent tester `files` (a model).

**Symptom.** They fail in 0.3.0 too. In 5 of 60 runs they now also left an empty or missing cache file.

**Status.** Open, and without a test.
