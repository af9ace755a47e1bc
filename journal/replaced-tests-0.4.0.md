# The tests that 0.4.0 replaced

An independent tester (a model), who wrote none of the changes, compared the tests with those of 0.3.1. A test whose premise a design removes must get a replacement as strict.
*By design* means weaker, for a reason that the design states. *No reason* means that the strict test is now back.

| Test or area | Verdict | Finding |
|---|---|---|
| `TestNodesWithBadChecksumsDoNotCountEachOthersDisks` | No reason; **found a loss of data** | A clean stop had replaced the power loss. After a power loss the unsynced watermark was outdated, and a read lacked an acknowledged key in 120 of 120 runs; 0.3.1 passes 30 of 30. Fixed; `TestBadChecksumsAfterPowerLossLoseNoEntry` |
| `TestSmallGroupReleasesAgainAfterHeldCandidates` | No reason; **open bug** | Its 200 epochs had become 240. If half of the clients report, the error after 200 is 0.305, and the limit 0.2. 0.3.1 passes |
| `TestMergeRetainsModelOfGroupWhoseClientsASpareWins` | No reason; **open bug** | The merge withdraws no incumbent, so P6 holds, but a new device is offered the initial model (error 0.95) |
| `TestOneRepeatingClientDoesNotSetRepeatingShare` | No reason; **open bug** | No limit of the data: 20 clients return daily, and departed ones fill the 8 tracked slots. The device rule is not involved |
| `TestPersonalVocabulariesDoNotFragmentCommunity` | No reason; **open bug** | It got another workload, with loss reports. The original one still gives 46 groups: `TestPersonalVocabulariesWithoutLossReportsDoNotFragmentCommunity` |
| `TestSmallDialectWithLittleNoiseDoesNotOverfit` | A stated limit | Unchanged at 1.00 against 0.3. The loss on the devices' own data falls, so P6 holds and cannot help. Back as a bound |
| `TestMigratedBufferSurvivesAMergeAndDoesNotDominateItsRelease` | No reason; passes | Its replacement checked only records |
| `TestOneDiscardRecoversFromLossOfAnyBlobs` | No reason; passes | It no longer checked that a scenario has its vectors. Its cases with a stopped voter went by design |
| Fixtures of every release | As strict; extended | They passed with a migration that creates no head. `TestEachReleasedGroupOfEveryReleaseHasAnEntry` does not |
| `TestParallelDeltasOfLegacyBufferDoNotDominateRelease` | By design | It needs 113 rounds instead of at most 60, but now keeps the share, which is bounded by summed norms |
| A restarted former leader; `suffix_test.go` | By design | The election now waits in five tests in which 0.3.1 elected. A new test shows that it ends with the partition, or with another voter's answer. With 3 of 5 nodes left it does not end |
| Image of a one-node cluster | By design | 0.3.1 stopped it on contact with a peer. Now it keeps acknowledging writes without an alarm, if it starts without `peer.members` or during a partition. No test remains for that |
| Bare odd majorities, moved peers, slow fsyncs, long round trips | By design | They need `--trust-disk`, a current `peer.members` or `peer.election_timeout`. The default timeout is not fixed |
| Restart rule, copies, replaced machines, `TestRandomFaults`, `models/recovery` | As strict or stricter | Five planted bugs each failed a test. The 6 default seeds of `TestRandomFaults` miss a node that counts its own disk, and the two copy tests miss an unchecked nonce |
| `faulttest` and `verify` | Stricter, but by design in two points | More faults, and no replaced model may return. A node must finish its repair before the next fault. An offer that is not the head is checked as an entry, and not for redirects |
| Retention, sealing, unknown outcomes | As strict, but by design in one point | Three planted bugs each failed a test. A backup retains its whole catalog until it ends |
| Migration | Mixed versions by design; one gap closed | Three planted bugs each failed a test. Two more, in a legacy buffer's scale and its flag for estimated rows, fail the restored test above. `TestClientWithItsOwnRowsDoesNotDominateReleaseOfMigratedBuffer` now imitates the migration, so it cannot see them |
| Discards, lost centroids and checkpoints, faults on all three nodes, HTTP/2 refusals, lost probes | By design | Recovery is by whole units, and needs every voter |
| Pins, retained models, comparisons, geometric rollback | By design | The replacements protect only devices that decide |
| Expected failures that became bounds: false reports, biased deltas, noisy data, tiny groups, overfitting, one topic for each client | Stated limits, not fixed | `TestUncheckedGroupsDoNotOverfit` has an excess of 0.057 against the former goal of 0.05 |

Not checked in detail: the libraries' tests, the dashboard's, and the deleted routing tests one by one.

## Second review

Another independent tester (a model) read every test that was changed or deleted from 25 commits before 73fa097d on, the libraries' included.

| Test or area | Verdict | Finding |
|---|---|---|
| `TestPersonalVocabulariesWithoutLossReportsDoNotFragmentCommunity` | No reason; **open bug** | It got another workload again, and passes. The original one gives 45 groups: `TestFewStrongPersonalTokensWithoutLossReportsDoNotFragmentCommunity` |
| `TestFaintDialectIsSplitFromClientsWithManySparseFeatures` | No reason; **open bug** | Deleted, although its dialect still gets no group. It is back |
| `test_autograd_backward_keeps_signature` | No reason; hid a bug | It was skipped on the only PyTorch that the tests used. The bug is fixed now |
| The checks that must have an observation | Weaker; repaired | Only the load after the last restore counted, so a late restore excused a whole run. Now the load between any two restores does |
| `TestLoadedClusterSyncsOnceInEachFlushIntervalAndLightOneAtOnce` | No reason; passes | Its network jitter had been halved |
| `TestDefaultsDeferNoRoundOfASmallLoop` | By design | Reversed: ten clients without a gain are now deferred after 100 to 180 rounds, not 500 |
| The verifier's loss reports; `communities`, `releases` and `reads` across a restore | By design | The head has one loss. Without a restore the checks are unchanged |
| Biased deltas in `TestDevicesKeepTheirModelWhateverIsOffered` | As strict | 30 impostors instead of 8, with the same limits |
| The publisher's exemption for a withdrawn model | By design | It also holds after a failed export, as the privacy rule states |
| Stored bases, the leader's rounds, the chart, lost receipts, the conformance suite, two former expected failures | As strict or stricter | |

Planted bugs in the new code:

| Code | Found by its tests | Afterwards |
|---|---|---|
| `restore --replace` | 3 of 5 | The fences for validated uploads and for erasures have tests now |
| Pruning of backups | 2 of 3 | A run that was pruned meanwhile has a test now |
| Stored bases | 1 of 2 | Missed: a base made of the candidate, which equals the head in those tests |
| Limit on invitations | 1 of 3 | Missed: the bound on one sample, and a coordinator that ignores the limit (only its own package was run) |
| Forwarded reads, stalls | 0 of 3 | Tests were added for a follower that forwards a read, and for stalls alone. None has a sole voter's forwarded read |
| The publisher across restores | 2 of 4 | Missed: a child that serves its parent's entry, and an exemption for a group without a model |
| Hole punching, with its new crash test | 4 of 4 | |

The review also found two wrong answers after a `restore --replace`. A status could show an earlier privacy window, which failed one private schedule in about 20.
And a backup of another cluster could give the query of an earlier body a receipt for the restored sequence number.

Of 191 whole-node schedules (`TestSchedule`, seeds from 100), 84 ran with holes simulated as unsynced writes of zeros. The processors allowed no more. One failed, and **its cause is unknown**:
at seed 238 (4 nodes, with holes), the removal of node 7 during `add-and-remove+flapping` did not end within the recovery timeout. No other check failed, and the nodes' log was not kept.
Four more runs of that seed passed, as did 80 schedules of 60 s with only that fault and `bit-flip+flapping`. The cause was [found later](bugs/leadership-returns-to-removed-node.md).

`TestMarginRecoversUnderContinuousUploadsWhileAStorageNodeIsSlow` failed in 2 of 26 runs. Its clock is simulated, so the cause is an order of goroutines and not the machine's speed.

`TestRoundNeverDeploysWorseModel` found a model that was saved without its sync, loaded after a restart, deployed, and then lost with the power. No client can tell that state from a durable one, so a store must now sync when it loads, and the test's store does.
An independent check (by a model) found the new test as strict as a client can satisfy, and the same hole in Java, which got the same fix. No test fails if either sync is removed. Python's SQLite file probably has a narrower window, which was not tested.

## Third review

A third independent tester (a model) took every test of `verify`, `faulttest`, `internal/cluster` and `models` that 0.3.1 had and 0.4.0 lacks, 34 in all, and read it beside its replacement.

| Deleted test | Replacement | Verdict |
|---|---|---|
| `TestAcceptsAreAbbreviatedOnlyFromFormat3` | `TestAbbreviationShortensAccepts` | As strict, for the one format that remains |
| `TestFormatVersionRisesWithTheFirstCatalog` | `TestReplicaStopsAtLaterFormatVersion` | As strict in the refusal of a later format. The rest concerned mixed versions |
| `TestAddTaskNeedsFormat3`, `TestErasureBeforeFormat3WritesNoNewField`, `TestPublishOfFormat2HasNoOutcomeCounts`, `TestPublishWithoutSamplesStoresNoHistory` | None | By design: no node shares a cluster with an earlier release. The frozen state machine in `migration/replay` has its own tests, and the fixtures |
| `TestErasureRemovesLossOfOnlyClientFromLegacyHistory`, an expected failure | The conversion's tests in `internal/migration` | Stricter: the conversion deletes those losses |
| `TestAbortRejectsConcurrentCreation` | `TestAbortDeletesAndClosesOnlyItsNamespace` | Stricter: the aborted creation is rejected, and no other |
| `TestEndGenerationFencesEarlierAccept` | `TestAcceptIsFencedByStampAndGeneration` | As strict for the fence. The command remains only in `migration/replay`, where no test sends it; its one line is that of 0.3.1 |
| `TestProposeAndSnapshotExcludesLaterCommands` | `TestEveryReplicaCommitsAfterEachCommandOfProposeAndCommit` | Stricter: on every replica |
| `TestLeaderWithoutOwnRequestsIsPacedForBusyFollowers` | `TestLeaderWithoutOwnRequestsWorksInRoundsForBusyFollowers` | Stricter: on 12 nodes, with a bound on messages and on latency |
| `TestMissingWALAfterUnflushedWALIsDamageWithoutMarker` (an expected failure), `TestMissingWALOfStartOrFlushIsDamageWithoutMarker` | The same names without `WithoutMarker` | Both pass, but with the commit counter present. A store that has lost that file too counts as an older image, by design |
| `TestStartingNodeFindsReplacedLegacyPeers`, `TestNodeThatCannotDialAfterRenewalOfLegacyPeerIsUnreachable` | `TestStartingNodeFindsReplacedPeers`, `TestNodeThatCannotDialAfterStartIsUnreachable`, `TestPeerOfRelease03IsRefusedWithUpgradeStep` | As strict for peers of this release; earlier ones are refused |
| `TestUncheckedConnectionFromBeforeRenewalIsReplaced` | `TestProcessIsConfirmedAgainAfterRenewalAndChangeOfPeers` | Stricter: the first call must succeed, and a second earlier |
| `TestConflictsOfFormerDisksStopNoMember` | `TestPollOfUnconfirmedProcessIsRefused`, and the two tests of a copy's membership | By design. A former disk's conflict still counts against its node ID, but only a process at the registered address can deliver it. Two of those at once are two older images |
| `TestRestartWithPeerDownWaitsForGraceAndRaisesAlarm` | `TestRollbackWithSilentPeerLosesNoEntry`, `TestTrustedDiskCountsInOneStartOnly`, `TestBareMajorityOfEvenVoterCountRestartsAfterGrace` | Stricter in safety. Two of three nodes no longer restart by themselves, by design |
| `TestPowerLossOfLeaderDuringRemovalOfOnlyFollower` | `TestPowerLossOfRemainingVotersDuringRemoval` | As strict, on 3 nodes, since a change to one voter is now rejected |
| `TestRolledBackNodeCopiesCommittedEntriesOfPartitionedLeader`, `TestRolledBackNodeRelaysCommittedEntriesOfPartitionedLeader` | `TestCommittedEntriesOfPartitionedLeaderSetFloor` | As strict in safety, with a compacted log too. The election waits for the partition's end, by design |
| `TestRolledBackNodeCopiesCommittedEntriesOfRestartedLeader`, `TestUncommittedEntriesOfRestartedLeaderDoNotBlockElection`, `TestRestartedLeaderWithCompactedLogDoesNotBlockElection` | `TestEntriesOfRestartedLeaderSetFloor` | The same, without a compacted log, which mattered only to the copying |
| `TestUncommittedMembershipChangeOfRestartedLeaderDoesNotBlockElection`, an expected failure | `TestUncommittedMembershipChangeOfRestartedLeaderOnlyDelaysElection` | A stated limit, not fixed |
| `TestRelayedSuffixNeedsMatchingLogAndTermAndNoLeader`, `TestSuffixFollowsOnlyMatchingEntry` | None | They tested the handlers that copied entries, which are deleted |
| `TestIsolatedImageFromBeforeGrowthAcknowledgesNothing` (an expected failure), `TestSecondClusterStopsWhenPartitionEnds` | `TestChangeToOrFromOneVoterIsRejected`, `TestImageFromBeforeGrowthLeadsNoSecondCluster` | **Weaker**, and a stated limit: see "Image of a one-node cluster" above. It concerns only a cluster that grew from one node under 0.3 |
| `TestHeavyLoadLowersTheRateOfAllButBroadcastCalls`, `TestSlowdownLowersTheRateAndDelaysItsRise`, `TestPeriodOfOneScopeDoesNotResetTheRateOfAnother` | `TestBacklogRaisesThePacedRateUntilItEnds`, `TestBackgroundCallsShareOneRateOnlyBesideBulkCalls` | By design: periods, and the rates of each task and method, are deleted |
| `TestReplacedModelReturnsOnlyAfterAReportOfItsGroup`, `TestReplacedModelReturnsOnlyAfterReportsOfItsGroup` | `TestReplacedModelNeverReturns` | Stricter: the exemption is gone |

None needs to be restored. The lines that `faulttest/schedule_test.go` lost are its membership faults, which moved.

The same tester read every edit of an existing test from 30 commits before 74e85e28 to c469d591, in 16 files.

| Test | Verdict | Finding |
|---|---|---|
| `TestRoundNeverDeploysWorseModel` | By design | Its store now syncs when it loads, as described above |
| Biased deltas in `TestDevicesKeepTheirModelWhateverIsOffered` | As strict | As in the second review |
| `TestEveryPublishedModelHasFurtherClients` | Stricter | It draws replacements too, and compares with a group's last model in any manifest. A change of an entry's name alone no longer needs further clients; a change of its bytes does |
| `scripts/test`, `graph_training_test.go` | As strict | The graph tests moved to a second environment, and all still run |
| The other 11 files | As strict | New tests, new assertions, changed signatures, and a lock against a data race in a test |

From c469d591 to 88b717ec, most edits only break lines or rename, so they were compared token by token. These change what a test asserts:

| Test | Verdict | Finding |
|---|---|---|
| `TestEntriesOfRestartedLeaderSetFloor` | As strict | The test was wrong: healing the network could deliver the crashed leader's entry, after which an election is legitimate. Its assertions, seed and timeouts are unchanged |
| `TestHeldUpdateIsPublishedExactlyOnce` | By design | A backup no longer has exactly the updates up to its seal. `TestBackupHasTheClientRecordsOfExactlyItsUpdates` has the new invariant |
| `TestBackupUnderLoadHasTheUpdatesOfExactlyItsClients` | Stricter | Five backups, with resends and a replacement. It no longer requires the last update to be absent, but that some backup omits one |
| `TestLossOfAWorkerClearsTheSuspicionOfOwners` | By design | The lost worker itself now stays suspect, and the expected owners are still exact |
| The verifier's restores | As strict | `first_omitted_epochs` replaces `backup_epoch` |
| The conformance scenario `selection_candidates` | As strict | The successor is now the sixth group, since the first ones of other locales fill unused slots |
