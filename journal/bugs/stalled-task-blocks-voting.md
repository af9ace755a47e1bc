# A stalled task kept an empty node from voting (K17)

**Found by** the developers, who documented it with the feature.

**Symptom.** While one task's epoch was stalled, a node with an empty disk stayed `recovering`, and so every task had one voter less.

**Cause.** An empty node voted only once every task had published the payloads from before its start, since it may have held their copies. All tasks share one set of voters.

**Fix.** Voting without those copies would endanger the stalled epoch's intact updates. So once the node has observed the stall, it replaces what the publications would have given:

1. Every voter forgets its steps of the sealed epoch, whose blobs may have counted the lost disk.
2. `EndGeneration` fences each `Accept` and `Publish` in flight, which may have counted it too.
3. The node syncs a whole copy of each unpublished payload, unless every voter confirms its loss.

It then stores its blobs and votes, and is `repairing` until the epoch is published. On three processes, each disk was emptied in turn during a stall.
Each node voted after 30 to 36 s, and the discard removed only the one lost update of 12. Before the fix the first node was still `recovering` after 60 s.

**Cost.** One ledger command of format 4 and one peer method, both used only in this case. The node holds whole copies instead of fragments, and the epoch can write one more set of blobs for each start of that node.

**What remains.** The node still waits while another voter is down, while a current blob is lost, without space for the copies, or if the task has published no epoch since the upgrade from 0.3.0.

**Tests.** `TestStalledTaskDoesNotKeepEmptyNodeFromVoting` fails without the fix, and `TestFenceOfDiskWaitsUntilEveryVoterForgetsItsSteps` without the `ForgetSteps` calls. `TestIntactUpdatesOfStalledEpochSurviveLossOfEachDiskInTurn`, `TestOwnerKeepsNoStepAfterFenceOfDisk`,
`TestEndGenerationFencesEarlierAccept` and `TestStoreCopiesSucceedsOnlyOnceEveryPayloadIsSynced` cover its safety. Expected failure: `TestStalledTaskDoesNotKeepEmptyNodeFromVotingWhileVoterIsDown`.
