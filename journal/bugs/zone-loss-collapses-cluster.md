# A lost zone or an overload collapsed the cluster (K6, K14, K15)

**Found by** the release's runs on twelve machines, and reproduced on one by the independent tester `limits` (a model).

**Symptom.** Two minutes after a zone was lost, the rate fell to under half, at a p99 of over a minute, and the disks were full.

**Cause.** A long epoch caused refusals, cancelled attempts and repeated fetches of payloads, each of which prolonged the next epoch.

**Invariant.** Neither the cost of an update nor the chance of a cancellation grows with the backlog, and the backlog stays within the disks.

**Fix and cost.** [zone-loss.md](../zone-loss.md) has each change, the failed attempts and the missed figures. An epoch that keeps progressing no longer stops the uploads after 30 s.
A backlog beyond the payload cache is read from the disks. A slow link under a load with epochs of over 5 s is found up to 20 s later, unless the epoch stops progressing.

**Tests.** These failed before their fix: `TestSlowEpochThatProgressesIsReportedButRefusesNoUpload`, `TestLeadershipTransfersKeepTheRunningWork` (with a first, faulty handover), `TestBacklogFitsTheDisksWhateverTheEpochsTake`
and `TestLargestGroupMissesNoEpochWhileManyAreUrgentAndSpaceIsShort`. `TestPhaseCancelsOnlyStuckCallsAndStragglers` and `TestEachUpdateIsInOneSliceAndRebuildingIsSpread` state the new rules.
