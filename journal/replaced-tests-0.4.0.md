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
Four more runs of that seed passed, as did 80 schedules of 60 s with only that fault and `bit-flip+flapping`.

`TestMarginRecoversUnderContinuousUploadsWhileAStorageNodeIsSlow` failed in 2 of 26 runs. Its clock is simulated, so the cause is an order of goroutines and not the machine's speed.

`TestRoundNeverDeploysWorseModel` found a model that was saved without its sync, loaded after a restart, deployed, and then lost with the power. No client can tell that state from a durable one, so a store must now sync when it loads, and the test's store does.
An independent check (by a model) found the new test as strict as a client can satisfy, and the same hole in Java, which got the same fix. No test fails if either sync is removed. Python's SQLite file probably has a narrower window, which was not tested.
