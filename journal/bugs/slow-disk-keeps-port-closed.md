# A slow disk kept the HTTP port closed after a restart (H1)

**Found by** an independent tester (a model). 0.3.0 has it too.

**Symptom.** A follower that restarted under load, with each fsync delayed by 0.4 s, opened its port after 53.5 s instead of within 20 s.

**Cause.** Recovery synced about 65 segment files in series, and the catch-up timeout of 20 s began only afterwards.

**Fix.** Recovery syncs 64 files concurrently, still before `segment.Open` returns. The catch-up timeout is 17 s from the call of `node.Start`.
The tester's script now measures 17.5, 17.9 and 18.1 s, and 1.2 s without the delay.

**Tests.** `TestOpenSyncsAllSegmentsConcurrently` and `TestCatchUpTimeoutIncludesDurationOfStart` fail without the fix. `TestOpenFailsIfSegmentSyncFails` covers the error path.

**Cost.** A node has less time to catch up before clients reach it. Recovery opens each file twice.

**Failed attempts.** A timeout of 20 s gave 20.3 and 20.7 s, and one of 19 s gave 19.2 to 20.7 s, on a loaded host.

## Many tasks

The port cannot open before `node.Start` returns. An independent tester (a model) measured 23 to 25 s with 8 tasks and syncs of 0.4 s, because the tasks opened in series.
The named tasks now open concurrently (`TestStartOfManyTasksOnSlowDiskPrecedesPortDeadline`), and that script passes in 4 of 4 restarts. The cost: each of them holds one segment in memory meanwhile.

Still slower disks needed [another fix](port-waits-for-start.md).
