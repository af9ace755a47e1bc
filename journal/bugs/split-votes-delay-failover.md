# With long round trips, a majority can lack a leader for minutes

**Found by** the developers, while they fixed [another bug of long round trips](long-round-trip-elects-no-leader.md).

**Symptom.** In simulated time, with 3 nodes and a constant round trip of 650 ms, the leader crashed and stayed down. In 25 of 100 runs the next write took at least 60 s, and the longest about 170 s.
If the leader restarted at once, it took 3 to 8 s in 100 runs.

**Why it is a bug.** A side with a majority is promised to serve (F02), and a peer counts as reachable up to a round trip of about 0.8 s. That promise has no deadline, so the test takes the minute that `acfl verify` allows for a recovery.
The recovery after a fault's end (F03) held in these runs.

**Cause.** Split votes. The election timeouts have a spread of 0.6 s, so each of the two voters usually becomes a candidate before the other's request arrives.

**Not fixed.** A longer election timeout would delay every failover. One that grows with the round trip or with each lost election should work, but changes the timing of all elections, and was not tried.

**Test.** `TestMajorityElectsLeaderWithinOneMinuteWithLongRoundTrip` is an expected failure. Raft's timeouts have no seed, so it isolates the leader up to 500 times, until a failover takes a minute. In 60 runs that needed 1 to 26 failovers.
