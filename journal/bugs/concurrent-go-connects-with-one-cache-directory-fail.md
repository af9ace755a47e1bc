# Concurrent `Connect` calls with one `CacheDirectory` fail

**Found by** an independent tester (a model).

**Symptom.** They fail in 0.3.0 too. In 5 of 60 runs they now also left an empty or missing cache file.

**Cause.** All writers of a file used one temporary name, and only a mutex of their own `Cluster`. One renamed or deleted the other's file.

**Fix.** A writer locks `NAME.lock`. If another holds it, the write is skipped: the caller has the body in memory, and every read verifies the file.
Waiting was rejected, since a paused process would block the others. Without a lock file, as on a full disk, the write proceeds as before.

**Cost.** Up to three empty files, and one lock for each write. If the holder's write fails, the next `Connect` downloads the file again.

**Test.** `TestConnectDoesNotDisturbConcurrentWriteOfCacheFile` fails without the fix. With six processes at once and a real node, 83 of 120 calls failed before it, and none after it.
Python and Java lock their whole state.
