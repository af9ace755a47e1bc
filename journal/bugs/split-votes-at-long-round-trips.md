# Split votes left a distant majority without a leader

**Found** in the review of the known limits of 0.4.0 (K10), whose test had been given a longer timeout than the default. The triage (a model) wrote the prototype.

**Symptom.** With round trips of 650 ms and the default election timeout, a quarter of the failovers took over 60 s, in simulated time.

**Cause.** Two candidates split the vote unless their timeouts differ by more than the one-way delay. A refused candidate also ticks four
times faster, which narrows that spread further.

**Fix.** From the third term without a leader, each further term halves the tick rate, down to an eighth.
The triage measured a median of 7.9 s instead of 23 s, and at most 25 s in 200 failovers.

**Cost.** A node that has seen over two terms without a leader campaigns up to eight times later, until it knows a leader.

**What remains.** If every disk needs over 1 s for an fsync, the default timeout still refuses uploads under load. Nothing is lost, and a
longer default would slow every failover, so such a cluster sets `peer.election_timeout`.

**Test.** `TestMajorityElectsLeaderWithinOneMinuteWithLongRoundTrip` has the default timeout again. It failed without the fix.
