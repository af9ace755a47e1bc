# Two abandoned restores made an epoch release nothing

**Found** by the check of the promises of 0.4.0, on 12 nodes (K16).

**Symptom.** An epoch only buffered its updates, and logged a lack of disk space for each group, on disks with plenty.

**Cause.** `Seal.restart_count` had two meanings. It fences a `Publish` whose blobs may be collected, and the leader read a value above 1
as a repeated lack of space. An abandoned `restore --replace` raises it for the first reason only.

**Fix.** The leader counts its own restarts for lack of space. The ledger's counter is only a fence, and no rule changes.

**Rejected.** Not raising the counter at an abandoned restore passes the former expected failure and every other test, but lets `Publish`
commit deleted blobs. The independent tester `review` (a model) showed that.

**Cost.** On full disks, a new leader repeats up to two attempts before it defers the steps.

**Tests.** `TestAbandonedRestoresDoNotCountAsLackOfSpace` now asserts the release on a cluster, and failed without the fix.
`TestAbandonedReplacementFencesEarlierPublish` guards the fence.
