# No leader lasted with round trips above 0.6 s

**Found by** an independent tester (a model). Release 0.3.0 has the same bug.

**Symptom.** With round trips of 650 ms, three nodes did not serve in 45 s, although a peer is reachable up to about 0.8 s. With 550 ms they served after about 10 s.

**Cause.** A leader steps down after 0.6 s without a message from a majority, and its first replies take a round trip. Raft's `CheckQuorum` has the same period.

**Fix.** Until its first commit, and for at most 1 s, a leader skips its own check and ticks Raft at half the rate. Neither timer affects safety, since reads use no lease.
On processes, starts with 650, 750 and 800 ms served within 20 s. With 650 and 750 ms, a failover, a restart and a verified benchmark passed.

**Rejected without an implementation.** A longer election timeout would delay every failover.

**Cost.** A leader that stops receiving before its first commit steps down 0.4 s later, and its heartbeats are 0.2 s apart until that commit.

**What remains.** Elections are slow once a round trip nears the timeouts' spread of 0.6 s, because the candidates split the vote. In simulated time, with constant delays and 20 seeds each:

| Round trip | Failover of 3 nodes: median, maximum | Of 5 nodes |
|---|---|---|
| 300 ms | 6 s, 22 s | 5 s, 9 s |
| 550 ms | 20 s, 79 s | 18 s, 61 s |
| 650 ms | 26 s, 77 s | 10 s, 16 s |
| 780 ms | 21 s, 74 s | 10 s, 20 s |

On processes, failovers took 19 s with 650 ms and 28 s with 750 ms. Before the fix, one with 550 ms exceeded 45 s. That is [an open bug](split-votes-delay-failover.md).

**Tests.** `TestClusterStartsWithRoundTripAboveElectionTimeout` fails without the fix, and `TestNewLeaderThatReceivesNoReplyStepsDown` without the limit of 1 s.
