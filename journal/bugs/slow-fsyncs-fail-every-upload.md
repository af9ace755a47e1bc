# Fsyncs of over a second failed every upload

**Found by** the developers, in simulated time.

**How it showed.** With fsyncs of 2.5 s on every disk and the default `peer.election_timeout`, every upload ended with a timeout.

**Wrong guess.** It was filed under elections, where a longer default would slow every failover. But the leader never changed: heartbeats do not wait for a disk.

**Cause.** An upload waits for about five fsyncs in a row, and a request had 5 s, which only the election timeout scaled.

**Fix.** A request gets eight of its node's mean payload fsyncs if that is longer, up to 30 s. The mean covers 32 completed fsyncs, so a frozen disk does not raise it, and below 0.6 s nothing changes.

**What remains.** Uploads time out, and are resent, until the mean has risen. At 2.5 s, one of three nodes can trail the majority by over a second, and then refuses; its clients use another node. Fsyncs of over about 5 s still need the setting.

**Cost.** An upload reads that mean twice, under the store's mutex. This was not benchmarked.

**Test.** `TestUploadsResumeAfterFsyncsSlowDown`, whose case with 2.5 s fails without the fix. It allows errors for 90 s, and at 2.5 s one refusing node, and ran only in simulated time.
`TestNodesWithFsyncsOverOneSecondStayReadyWithDefaultTimeout` allows none, and stays an expected failure.
