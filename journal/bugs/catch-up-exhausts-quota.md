# After a pause, a node refused every upload below the quota

**Found by** an independent tester (a model).

**Symptom.** At 80 updates a second and a quota of 100, a follower that was paused for 15 s answered 429 for 25 s. A partition did the same. Release 0.3.0 did not.

**Cause.** A call with the stale count used up the elapsed time, and the catch-up was then charged in full.

**Fix.** Each node saves its bucket after a linearizable read. While that copy is older than 1 s, the level is computed from it, with all the updates and all the time since.
Capping the debt was rejected: concurrent senders would again exceed a low quota.

**Cost.** Two linearizable reads a second on each node, for each task with an update quota. While those reads fail or take over 1 s, the quota limits the mean rate since the last one.

**Tests.** `TestCatchUpCausesPressureOnlyAboveQuota`.
