# Split votes left a distant majority without a leader

**Found** in the review of the known limits of 0.4.0 (K10), whose test had been given a longer timeout than the default. The triage (a model) wrote the prototype.

**Symptom.** With round trips of 650 ms and the default election timeout, a quarter of the failovers took over 60 s, in simulated time.

**Cause.** Two candidates split the vote unless their timeouts differ by more than the one-way delay. A refused candidate also ticks four
times faster, which narrows that spread further.

**Fix.** After a term without a leader, the clock slows down until an election timeout lasts five round trips of the most distant reachable peer.
Below a round trip of 120 ms nothing changes.

| Rule, at 650 ms in simulated time | Failovers | Median, s | Longest, s |
|---|---|---|---|
| The prototype's backoff: half the rate for each further term, down to an eighth | 3,000 | 7.8 | 47 |
| Eight round trips | 1,200 | 6.4 | 35 |
| Five round trips | 1,200 | 4.7 | 25 |
| Three round trips | 1,200 | 6.8 | 25 |

**A regression.** The prototype's backoff landed first, and ignored the distance. Seven of 12 nodes split their votes often at any distance, as the independent
tester `redundancy` (a model) pointed out. At 60 ms the longest of 120 failovers took 2.7 s with it, and 1.8 s without.

**What remains.** If every disk needs over 1 s for an fsync, the default timeout still refuses uploads under load. Nothing is lost, and a
longer default would slow every failover, so such a cluster sets `peer.election_timeout`.

**Test.** `TestMajorityElectsLeaderWithinOneMinuteWithLongRoundTrip` has the default timeout again. It failed without the fix. `TestElectionBackoffFollowsRoundTrip` guards the short distance.
