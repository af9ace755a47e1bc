# A client kept a faulty client_config after its correction

**Found by** an independent tester (a model).

**Symptom.** An operator omitted a key that a Flower client's `evaluate` reads, and restored it. Every later round raised `KeyError` until the process restarted.

**Cause.** Only a check-in refreshed the settings, and the learner failed before it. Go and Java had the same bug for a learner that reads the configuration from the library's task.

**Fix.** After such a failure the round downloads the task, and repeats those calls once if the settings have changed. The tester's script now recovers in the first round after the correction, as its control does.

**Cost.** One more request in a round whose learner fails.

**Test.** The conformance scenario `corrected_config`, which failed for all three libraries.

**Regression.** Without a network, that download delayed the learner's error by the whole retry timeout, as an independent tester (a model) showed.
It now makes one attempt for each endpoint, so a silent endpoint still costs one request timeout. The conformance scenario `offline_failure` failed for all three libraries.

**Regression in Go.** An independent tester (a model) found that failing clients of one `Cluster` downloaded the task one after another, because a waiter returned early only if the version had risen.
With three silent endpoints, 10 clients got their errors after 32 s and 30 requests. A waiter now accepts the outcome of the refresh in progress, unless that was cancelled or refused: 3 s and 3 requests.
Both conditions were since revised, for [earlier refreshes](go-round-shares-earlier-refresh.md) and [refusals](go-serial-refreshes-of-deleted-task.md). A round still waits for the refresh of another client's check-in, with its retries.
Tests: `TestFailingRoundsShareTaskRefresh`, `TestCancelledOrRefusedTaskRefreshIsNotShared`.

**Omitted endpoint in Go.** The tester also found that 17 of 40 rounds missed the correction while two of three endpoints answered 429, which marks none down: the sender only counted its attempts.
It now excludes the endpoints that it has tried, and 0 of 40 do. Test: `TestTaskRefreshAttemptsEachEndpointOnce`.
