# The margin check did not name the slow node

**Found by** an independent tester (a model).

**Symptom.** With 667 uploads a second and 100 ms added to each fsync of one follower, 20 of 22 calls of `acfl cluster status` failed. The error named only the healthy ingress.

**Cause.** The ingress waits for its margin fragments (payload-without-margin.md), and `WaitForMargin` returned only the timeout.

**Fix.** The error lists the voters that lack a fragment of the awaited payload, and docs/operations.md gives the remedy.

**Second cause.** The repairs sent 2 MiB and waited for two syncs, so with syncs of 200 ms they carried about 5 MB/s, and their backlog grew at any higher rate.
Skipping the slow node was rejected, because a success would no longer show that the payloads have their margin.

| Change, with 20 MB/s of uploads and syncs of 200 ms | A burst of 2 s has its margin within 1 s | So do continuous uploads |
|---|---|---|
| None | Never | Not run |
| A batch also takes what has arrived since the last one, up to 32 MiB | 8 of 10 runs | 0 of 10 |
| Also requests of 2 MiB for repairs, since 16 of 512 KiB carry only 8 MiB in two syncs | 6 of 6 | 6 of 6, after a shorter absence of the node |

A fragment now takes at most four syncs, and the check waits 1.5 s instead of 1 s, which covers the syncs that the default election timeout allows.

**Limit.** The check still fails if a node's disk or link carries less than the uploads. On three processes with delayed writes, the old symptom no longer appeared even without the fix:
up to 30 ms the command succeeded, and from 50 ms the node withdrew from serving (../slow-nodes.md), which the command reports.

**Tests.** `TestProbeNamesNodeThatLacksFragments`, `TestMarginKeepsUpWithUploadsWhileAStorageNodeIsSlow`, `TestMarginRecoversUnderContinuousUploadsWhileAStorageNodeIsSlow`.

A batch took its payloads in map order, so one could be passed over twice, and the test with continuous uploads failed in 2 of 26 runs. With the oldest first, 90 of 90 passed.
