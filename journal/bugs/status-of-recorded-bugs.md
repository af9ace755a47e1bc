# Status of the bugs that were recorded before 0.3.1

K1 to K70 come from the journal, the manual and the closed issues of 0.3.0. A test beside "open" is an expected failure.

An entry on grouping or model quality is a **bug** if a community is served worse than local-only training or the initial model, or loses a group that it needed, or if the group count keeps growing.
Otherwise it is a **limit**. Those verdicts rest on the entry's recorded figures, unless its row gives new ones.
"Not reproduced" refers to runs of 0.3.0 by an independent tester (a model), and proves nothing beyond them.

| ID | Entry | Status | Evidence |
|---|---|---|---|
| K1 | A bad model spreads as a substitute | Partly fixed; open | [Fixed](bad-substitutes.md) for two substitutes of a group. Without reports a pin ends once the training has doubled: `TestBadSubstituteWithDoubledMassDoesNotReachGroupWithoutReports` |
| K2 | A first release replaces a better substitute | Fixed | [bad-substitutes.md](bad-substitutes.md) |
| K3 | A private restore drops updates | Fixed | [private-restore-drops-updates.md](private-restore-drops-updates.md). Impossible for backups of 0.3.0, whose original spent the whole budget |
| K4 | Small dialects with little data get no group | Limit | They share their parent's model, and the run met `no_harm` |
| K5 | A close dialect among topics gets no group | Limit | It shares its parent's model |
| K6 | One strong topic for each client raises the group count | Open | [No rule can tell such topics from dialects](sparse-features-fragment-community.md). `TestPersonalVocabulariesDoNotFragmentCommunity` and `TestFaintDialectIsSplitFromClientsWithManySparseFeatures` show the related case of vocabularies, and `TestOneTopicForEachClientDoesNotFragmentCommunity` the topics |
| K7 | An elongated community's tail fills other groups | Fixed in a synthetic copy | [elongated-community-tail.md](elongated-community-tail.md). A group gets a boundary against one such community only |
| K8 | No release check or routing without loss reports | Open | [Routing was tried and undone](foreign-clients.md). `TestUncheckedModelIsNotServedToUnrelatedClients` |
| K9 | A served loss rises above its earlier best | Limit | The worst case, Norwegian, was never above the initial model. K10 and K26 have the cases that are bugs |
| K10 | A community is served worse than the initial model | Reduced; open | [harm-without-a-group.md](harm-without-a-group.md). `TestCoveredNewcomersAreNotWorseOffThanWithInitialModel` |
| K11 | One slow disk makes all nodes refuse | Fixed in 0.3.0; not reproduced | `TestEpochDoesNotWaitForTheTimeoutOfAnOwnerWhoseDiskBecomesSlow` passes. On 5 nodes at 60 uploads a second, 3,628 of 3,628 were acknowledged; an independent tester (a model) ran 12 nodes with 1.4 million parameters at 216 to 297 a second and fsyncs of 0.1 to 3 s: 136,585 receipts, no loss and no overload refusal. 667 a second was not tried |
| K12 | A suspended task blocks membership changes | Fixed | [suspended-task-blocks-the-cluster.md](suspended-task-blocks-the-cluster.md) |
| K13 | A flipped bit or a rollback, and then a lost disk, lose payloads | Partly fixed; open | Fixed by a [third copy](payload-without-margin.md), and [for a rollback](rolled-back-node-lacks-data.md). While a node is down: `TestPayloadSurvivesLostDiskAndFlippedBitWhileThirdNodeIsDown` |
| K14 | A rolled-back disk is trusted while a peer is silent | Partly fixed; open | [A bad checksum is fixed](bad-checksum-at-end-of-log.md). An old image of an odd cluster cannot be told from an intact disk by its content: `TestRollbackWithSilentPeerLosesNoEntry`, `TestIsolatedImageFromBeforeGrowthAcknowledgesNothing` |
| K15 | A rolling restart fails a backup | Fixed | [backup-is-cut.md](backup-is-cut.md), which does not cover an upgrade from 0.2.0 |
| K16 | A suspended task's epochs stall with free space | Fixed | [suspended-task-blocks-the-cluster.md](suspended-task-blocks-the-cluster.md) |
| K17 | A stalled task keeps empty nodes from voting | Partly fixed; open | [Fixed](stalled-task-blocks-voting.md) unless a voter is down or a blob is lost: `TestStalledTaskDoesNotKeepEmptyNodeFromVotingWhileVoterIsDown` |
| K18 | Random histories fail | Fixed | [harmful-random-histories.md](harmful-random-histories.md) |
| K19 | An erased client dominates a release | Fixed | [erased-client-dominates-merge.md](erased-client-dominates-merge.md) |
| K20 | Regression over releases isolates an update | Impossible without noise | [limits-without-a-fix.md](limits-without-a-fix.md). `TestRegressionOverReleasesDoesNotIsolateUpdate` |
| K21 | Regional dialects are partly separated | Limit | Norwegian gets 64% of the true regions' gain |
| K22 | Flower signatures without `backward` merge communities | Partly fixed; open | [Fixed for `torch.autograd.backward`](flower-client-without-pytorch.md). `test_signature_follows_training_data` |
| K23 | Unprepared Adam sends biased deltas | Partly fixed; open | Fixed for a step with a closure. Other frameworks: `test_mean_numpy_update_raises_rare_token`. [Some subclasses](adam-subclass-is-not-prepared.md): `test_mean_update_raises_a_token_that_most_clients_lack` |
| K24 | Nothing detects overfitting without loss reports | Reduced; open | [unchecked-overfitting.md](unchecked-overfitting.md). The smallest case of `TestUncheckedGroupsDoNotOverfit` |
| K25 | Harmful deltas of ordinary norm are applied | Open | [limits-without-a-fix.md](limits-without-a-fix.md). `TestBiasedFifthWithinClippingLimitDoesNotMoveModel` |
| K26 | A minority has no veto | Fixed from 5 clients on | [Such a minority gets a group](harm-without-a-group.md). A smaller one shares its language's model: `TestDisjointMinorityBelowMinGroupClientsLearns` |
| K27 | Foreign clients pass a community's trials | Fixed for new tasks | [foreign-clients.md](foreign-clients.md). An existing task needs the changelog's upgrade step |
| K28 | A drift stops releases for a day | Fixed; not reproduced for a partial drift | [trial-quorums.md](trial-quorums.md). On 3 nodes, 8 or 24 drifted devices of 30 got a group, and beat local-only training after 5 to 9 hourly rounds (4 runs). Without reports, K8 applied for 2 rounds |
| K29 | Group losses include the untrained model | Fixed | [group-losses-include-untrained-model.md](group-losses-include-untrained-model.md) |
| K30 | A private model oscillates | Fixed | [private-momentum.md](private-momentum.md). A private task still has no trials |
| K31 | A private dialect is worse with its own group | Open | [A fix caused a worse bug, and was undone](private-dialect-overfits.md). `TestSmallDialectWithLittleNoiseDoesNotOverfit` |
| K32 | Splits are undone with a million clients | Cause fixed; not rerun | [elongated-community-tail.md](elongated-community-tail.md) |
| K33 | A faint dialect is found late | Limit | It shares its parent's model until then |
| K34 | Collinear communities are not split | Fixed | [collinear-communities.md](collinear-communities.md). Closer ones, with half the error of local training, are a limit |
| K35 | A transition never ends | Fixed if a majority migrates | [transition-never-ends.md](transition-never-ends.md). Otherwise the group is kept on purpose, since departed clients cannot be told from late ones |
| K36 | More updates applied than acknowledged in two benchmarks | Not reproduced | The counts were exact in 2 of 2 overloaded runs on 3 nodes. Overlapping benchmarks, which the manual forbids, gave both symptoms in 2 of 2. 12 and 48 nodes were not tried |
| K37 | Receipts without a majority | Not reproduced | No new upload got a receipt in 2 of 2 runs. Resends got `duplicate` for 0.9 s, which is safe. The recorded 3 s remain unexplained |
| K38 | A Flower client without `evaluate` is grouped by its amount of data | Open | [flower-client-without-pytorch.md](flower-client-without-pytorch.md). `test_signature_without_evaluation_does_not_depend_on_amount_of_data` |
| K39 | More groups than communities on real text | Limit | The entry records neither growth nor harm. K6 has the growing count |
| K40 | Repeated splits and merges after operator merges | Cycle not reproduced; the lead's likely cause is fixed | [Below](#merges-in-quick-succession-k40). Skewed tails and a signature of 8 values were not rerun |
| K41 | A colluding fifth passes a bad candidate | Open | [No sample excludes it](limits-without-a-fix.md). `TestColludingFifthPassesNoFirstBadCandidate` |
| K42 | The dominance bound is approximate | Partly fixed; open | [parallel-deltas-dominate-release.md](parallel-deltas-dominate-release.md), [lost-sketch-exceeds-share.md](lost-sketch-exceeds-share.md). `TestParallelDeltasAfterRepeatedSketchLossesDoNotDominateRelease`, `TestParallelDeltasOfLegacyBufferDoNotDominateRelease`. [Buffers of 0.2.0](migrated-buffer-amplifies-rows.md): `TestClientWithItsOwnRowsDoesNotDominateReleaseOfMigratedBuffer`. [A small group's moves](small-group-reveals-update.md): `TestModelOfSmallGroupDoesNotRevealDirectionOfOneUpdate` |
| K43 | An erased signature stays in a checkpoint | Partly fixed; open for state of 0.3.0 | [erased-signature-remains.md](erased-signature-remains.md), [legacy-signature-after-setting-change.md](legacy-signature-after-setting-change.md). `TestErasureRemovesLegacyCoverageOfReleasedGroup` |
| K44 | Private task: cache latency, exact counts, refunded windows | Partly fixed; open | [The refund is fixed within a cluster, and the counts are no bug](restore-refunds-advanced-windows.md). Latency: `TestPrivateModelCacheDoesNotRevealRequestedDifference` |
| K45 | Certificates and tokens cannot be revoked singly | Fixed for certificates, with limits | For a [removed member](removed-member-certificate.md) and a [replaced machine](replaced-machine-certificate.md). Tokens and a blocked client's downloads are as documented |
| K46 | The disk reserve does not cover every epoch | Open | [Repeated restarts of an owner fill the disk](../disk-space.md#what-is-not-guaranteed): `TestReserveCoversEpochWhoseOwnerRestarts`. [A merge without space is now rejected](suspended-task-blocks-the-cluster.md). [Long epochs](long-epoch-exceeds-reserve.md): `TestReserveCoversLongEpoch` |
| K47 | Membership changes fill full disks | Not reproduced | 5 nodes with 15 to 30 MiB free removed a member, after an addition or with a node down (3 runs). They kept their quorum, with all updates applied. In the worst run the command timed out after 120 s, although the member was removed; that took 75 epochs and 3 MiB |
| K48 | A new base model restarts every group, and some clients change their group | Restart: no bug. Changes: limit | acfl cannot tell whether a parameter has kept its meaning. [A staged rollout](staged-rollout-mixes-groups.md) is fixed. In one run of `dialects-hard` on 3 nodes, all 30 communities kept their group IDs. Of 12,000 clients, 89 left their community's group and lost 0.18 nats, and 57 joined it and gained 0.20. So 1.5% were misassigned, against 1.3% before. They were not compared with local-only training |
| K49 | A reset drops acknowledged updates | Now reported; impossible to avoid | [The honest part cannot be taken out of a diverged sum](reset-drops-updates.md) |
| K50 | Some check-ins get a model that nothing checked for them | Without a signature: no bug. After a retirement: open without loss reports | [retired-unchecked-group.md](retired-unchecked-group.md). `TestClientsOfRetiredUncheckedGroupGetNoHarmfulModel` |
| K51 | Tied losses reach no quorum | Reduced; open | [The remaining reports lack the evidence for a release](trial-quorums.md). `TestErrorRateOfFewExamplesReleasesTrainedModel` |
| K52 | Small logistic regressions are worse than under 0.1.1 | Not reproduced as harm | With 6, 16 and 40 devices the test loss was within 0.002 of centralized training, and 0.07 to 0.10 below local-only. 0.1.1 was not run |
| K53 | A flattened model has no spectral trust region | Not reproduced | The largest rise of a transformer of 46,000 parameters was 0.08 nats, and it ended 0.4 to 0.5 below local-only. Larger models were not tried |
| K54 | A private task without a cohort keeps its initial groups | Limit | Grouping needs signatures, which only the cohort gives |
| K55 | Flower clients of 0.2.0 and 0.3.0 get separate groups | Impossible in a client | [Both signatures are released, and differ](flower-client-without-pytorch.md) |
| K56 | A restore with an earlier clock lowers versions | Fixed within a cluster | [restore-with-earlier-clock.md](restore-with-earlier-clock.md). Impossible in another cluster, which has only the backup and its clock |
| K57 | Java resends an upload that a proxy refuses | Fixed | [java-refusal-before-body.md](java-refusal-before-body.md) |
| K58 | A restarted node blocks an election; slow disks refuse in turn | Partly fixed; open | [Fixed unless no voter can copy the former leader's entries](compacted-log-blocks-election.md): `TestUncommittedMembershipChangeOfRestartedLeaderDoesNotBlockElection`. Slow disks, [after a failed attempt](../slow-disk.md): `TestNodesWithFsyncsOverOneSecondStayReadyUnderLoad` |
| K59 | A failed restore keeps its blobs; an update after the end | Fixed | [The end](lagging-task-end.md), [the blobs](failed-restore-keeps-blobs.md), and [those of a node that stops](stopped-restore-keeps-blobs.md) |
| K60 | A repeated epoch attempt draws noise again | No bug | [No client sees the unpublished draw](../privacy.md) |
| K61 | Documented platforms were never run | Open, no test | CUDA, macOS, Android, systemd, Docker, a kubelet and the real `flwr` have no recorded run |
| K62 | The race detector crashes on expired timers | Cause removed | [raft-ticker-under-race-detector.md](raft-ticker-under-race-detector.md). The crash itself was not reproduced |
| K63 | `acfl verify` has gaps | Partly fixed; open, no test | [It sends packed updates](verify-packed-and-slow-reads.md), but knows no change of the base model, and cannot tell a repeated buffer from momentum |
| K64 | Checkers were loosened | Partly restored | [`communities` is stricter again](../weakened-tests.md). `reads` and `releases` were not examined |
| K65 | No fault audit of the final code on real machines | Open, no test | The histories of 0.3.1 ran on one machine, with up to 12 nodes |
| K66 | Flaky tests were changed until they passed | Partly restored | [The split test asserts its trials, and the alignment test stays pooled](../weakened-tests.md). The private split's retries and the larger inputs were not examined |
| K67 | Planted bugs can escape | Open, no test | [None escaped in 3 runs of 19 cases](leads-that-are-no-bugs.md), which is too few to bound the rate |
| K68 | The in-memory disk deadlocks | Fixed | [memory-disk-deadlock.md](memory-disk-deadlock.md) |
| K69 | `acfl verify` fails on a correct cluster | Fixed | [verify-packed-and-slow-reads.md](verify-packed-and-slow-reads.md) |
| K70 | Tests skip without their tools | No bug | `.ci/run` supplies the tools. The slow fsync that was removed from the simulated schedules was not examined |

## Later entries

| Entry | Status | Evidence |
|---|---|---|
| A retained model expires during an outage or a pause | Open | [The fix breaks a limit on retention](retained-model-expires-in-outage.md). `TestMergedCommunityKeepsTrainedModelThroughOutageOrPause` |
| Connections exceed the memory formula | Reduced; open | [connections-exceed-memory-formula.md](connections-exceed-memory-formula.md). `TestIdleConnectionsFitInConstantTermOfMemoryFormula` |
| HTTP/2 refusals have no problem document | Open | [Rewriting the frames failed](protocol-refusals-without-problem.md). `TestHTTP2ProtocolRefusalIsAProblem` |

## Without an expected-failure test

- **Open, but gaps in testing that no test can show:** K61, K63, K65 and K67.
- **Not examined:** parts of K40, K64, K66 and K70.

## Nodes down on small disks (K46, K47)

An independent tester (a model) ran 12 local nodes of 17c14de with 1.4 million parameters, 280 updates a second and disks of 3.25 GB.
4 and then 5 nodes were down for 10 minutes each. All 393,893 acknowledged updates were applied, and no disk held over 1.94 GB.

## Merges in quick succession (K40)

In each of 5 runs on 3 nodes, an operator merged unrelated groups 19 or 20 times, 0 to 8 flushes apart. There were 6 communities of 50 to 500 clients, which reported losses in 3 runs.
The reviewer made 0 to 5 merges of its own, and no split or merge in the last 20 flushes. With reports, 11 to 14 candidates were reset (K49). Between the merges, a community's error often rose to about the initial model's.

**The lead.** Four runs ended with one group for each community. In the fifth, which had reports, a community of 120 was still merged with one of 300 after 40 flushes of 150 updates,
although most splits took one epoch. Its error was 1.04, about that of the initial model. The likely cause, [a dropped split that was not repeated](dropped-split-is-not-repeated.md), is fixed.
