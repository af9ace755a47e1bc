# A slow disk kept the HTTP port closed after a restart (H1)

**Found by** the independent tester `history` (a model). 0.3.0 has it too.

**Symptom.** A follower that restarted under load, with each fsync delayed by 0.4 s, opened its port after 53.5 s instead of within 20 s.

**Cause.** Recovery synced about 65 segment files in series, and the catch-up timeout of 20 s began only afterwards.

**Fix.** Recovery syncs 64 files concurrently, still before `segment.Open` returns. The catch-up timeout is 17 s from the call of `node.Start`.
The tester's script now measures 17.5, 17.9 and 18.1 s, and 1.2 s without the delay.

**Tests.** `TestOpenSyncsAllSegmentsConcurrently` and `TestCatchUpTimeoutIncludesDurationOfStart` fail without the fix. `TestOpenFailsIfSegmentSyncFails` covers the error path.

**Cost.** A node has less time to catch up before clients reach it. Recovery opens each file twice.

**Failed attempts.** A timeout of 20 s gave 20.3 and 20.7 s, and one of 19 s gave 19.2 to 20.7 s, on a loaded host.

**Limit.** The port cannot open before `node.Start` returns. That took 7 s here, or about 17 serial syncs, and each named task adds more.
By extrapolation, syncs of more than about 1.1 s still exceed 20 s.

The independent tester `closing` (a model) measured that limit: 23 to 25 s with 8 tasks and syncs of 0.4 s, and 21 to 24 s with one task and syncs of 1.5 s.
Expected failure: `TestStartOfManyTasksOnSlowDiskPrecedesPortDeadline`.
