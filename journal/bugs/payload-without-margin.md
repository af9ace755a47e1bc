# A healthy odd cluster stored payloads without a margin

**Found by** a fault schedule (seed 353, K13), and shown on processes by an independent tester (a model).

**Symptom.** On three nodes, one lost disk and one flipped bit lost an acknowledged update, and publication stalled. The ledger and the blobs survived the same faults.

**Cause.** A payload went to two of the three nodes. Only an even number of voters had a further fragment.

**Fix.** With an odd number, one more healthy voter gets a fragment in the same flush. The upload does not wait for it, so one slow node delays nothing.
The fault injector again damages the next disk without waiting for two publications. With ledger-damage-found-late.md and open-repeats-failed-flush.md, 40 schedules of rollbacks, bit flips, wipes and replacements on three nodes pass.

**Second symptom.** The third copy was best effort, and nothing repaired it. An independent tester (a model) paused a follower for 1.5 s, after which 36 of 64 payloads had two copies;
with 64 concurrent uploads and no fault, 2 had. A lost disk and a flipped bit then stalled the epoch, although `acfl cluster status` had succeeded.
The sender drops a queued fragment once the upload is durable, and does not ask a node that it takes for slow.

**Second fix.** The ingress records which voters have synced each durable payload, and sends a missing margin fragment until the payload is deleted.
`acfl cluster status` waits for the fragments that a reachable voter has yet to receive. On processes, with a follower paused during 64 uploads, then a lost disk and a flipped bit:
before, the follower lacked 64 payloads and none was applied; now it lacks none and all are applied.

**Third symptom.** The record was only in memory, so a restart of the ingress ended the repair. An independent tester (a model) showed this on processes: 80 of 80 payloads kept two copies.

**Third fix.** After a start, a node lists its own unpublished updates in the ledger, fetches each voter's fragments of them, and so rebuilds the record. On 3 and on 5 processes, none of the 80 payloads then lacks its margin.
The local segment files would not do as the list: an ingress need not hold a fragment, and a restart recovers the records of published payloads too.
This costs one read of those fragments per restart, four payloads at a time, and changes no message or format.
Tests: `TestPayloadRegainsThirdCopyAfterRestartOfIngress`, which now runs whole nodes since the fix needs the ledger, `TestResumedRepairsRestoreMargin` and `TestResumeRepairsRetriesWhileAllHoldersAreDown`.

**Limit.** A payload has two copies while the third node is down or refuses fragments, and only a running ingress repairs it.
`TestPayloadSurvivesLostDiskAndFlippedBitWhileThirdNodeIsDown` is an expected failure; it needs a fault on each of the three nodes. Two fixes were rejected without an implementation.
Refusing uploads breaks the promise that a majority serves. A second copy on each running node doubles their payload writes and space while they carry the whole load.

**Cost.** Payload bytes on disk rise by a half on 3 nodes and a quarter on 5, and those between peers double on 3. Even counts are unchanged.
A slow or returning node also receives the fragments that it missed, about 2 MiB of payloads at a time from each ingress. `acfl cluster status` fails while that takes over 1 s.

**Test.** `TestHealthyOddClusterStoresOneMoreFragment`. `TestEncodingFollowsReachableCount` expects the further request.
`TestPayloadsRegainThirdCopyAfterShortAbsence`, `TestUncachedPayloadsRegainMarginAfterFailedSyncs`, `TestWaitForMarginCoversFragmentsThatSenderDropped` and `TestDeletedPayloadsAreNotRepaired` cover the repair.

**A regression of the second fix.** A node that has just stopped still counts as reachable, and the repair retried it without a pause. Two fault schedules never ended under the race detector,
since virtual time stood still. A failed delivery now waits for the next interval (`TestRepairWaitsAfterDeliveryToUndetectedStoppedNode`: 102 attempts without that).
