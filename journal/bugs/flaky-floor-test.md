# The test of the floor failed once in 400 runs

`TestEntriesOfRestartedLeaderSetFloor/committed=true` expects no election while two followers lack a committed entry. The test was wrong.

**Cause.** The simulated network holds the bytes of a partition, also those of a crashed sender. The test healed the network and partitioned it again.
If a follower's reader ran between the two calls, it received the entry, and its election was correct. With `synctest.Wait` between the calls, 10 of 10 runs failed.

**Fix.** The test first resets the crashed leader's connections, and keeps that wait, so every run has the order that failed. Its assertions, seed and timeouts are unchanged.
