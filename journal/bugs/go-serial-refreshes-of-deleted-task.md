# Failing Go rounds of a deleted task downloaded it one after another

**Found by** an independent tester (a model).

**Symptom.** 100 rounds whose trainer failed sent 100 serial requests, and the last returned its error after 12 s at a latency of 100 ms.

**Cause.** No permanent failure of a refresh was shared, because it could be that of one client's token.

**Fix.** Only a cancellation, a local failure, 401 and 403 are not shared. The tester's script now gives 2 requests and 0.3 s. A replaced task had the same bug.

**Not changed.** The refresh waits for one endpoint's `Retry-After` before it tries the next, as in Python and Java. A 429 can come from a gateway or quota that all endpoints share, and the libraries promise to obey it.

**Test.** `TestFailingRoundsShareTaskRefresh`.
