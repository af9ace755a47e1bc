# The checks and promises that changed after 0.4.0

A model that had not written them compared the tests and the manual of `fa3269b0` with those of release 0.4.0 (`b99ea91f`).

## Checks that had become weaker

Each planted fault passed the test of `fa3269b0`, and fails the present one.

| Test | It had become | It is now | Planted fault |
|---|---|---|---|
| `acfl verify` | Exempt from unrequested events, and in every group after any rollback | [Exact for each request and group](bugs/verify-exempts-too-much.md) | 21 histories |
| `TestLargeModelTransfers` | Blind to every attempt with a 5xx | Only a 503 with `Retry-After` is left out of the sum. It has the same limit by itself, and at most half of the uploads may get one | A node refuses every first attempt |
| `TestAbbreviationShortensAccepts` | 38 bytes for each Accept, instead of 40 | The exact saving of the batch, less the two bytes of each observed group | One more byte in nine of ten Accepts |
| `TestConvergedGroupTrainsRarelyUntilItDrifts` | Only the busiest 12 hours | Also 4 times the updates in all, and the former distance after one day instead of two. The former 5 times cannot return: the group has converged again after 4.5 | Intervals of up to 30 hours |
| `TestMeanIsOverClientsWhateverTheirRates` | 12,000 bytes, instead of 10,000 | 10,940: the two samples with their masks, and 700 bytes | Samples of 1,100 clients |
| `TestToleranceNeverCompounds` | Silent on a head near its lead, or without one | The lead of 5% is asserted from both sides | A lead of 3% |
| The fixtures of earlier releases | A released update had only to keep its sign | The candidate is compared by value, with the step that the release itself served | A doubled candidate, planted in the test's read |
| `TestProbeNamesNodeThatLacksFragments`, and its counterpart | 9.5 s fails and 3 s passes | 7.5 s fails and 6.5 s passes | Waits of 8.5 s and of 4 s |
| `TestBackupAloneDoesNotRevealUpdateOfOnlyContributor` | Any error of the restore counted as the fix | The restore must succeed, as the manual promises | None |
| `TestSlowEpochThatProgresses...` | It asserted that nothing is reported | [The promise is restored](bugs/slow-epoch-is-not-reported.md) | The code of `fa3269b0` |

**Wrong guesses.** A lead of exactly 5% depends on rounding, so the property failed once in 70,000 cases until it had a margin of 1e-9.
The fixtures' candidates are not all their served models: the checked task has a trial open.

## Fault tests and checkers that lost lines

| File | Verdict |
|---|---|
| `faulttest/mutation_test.go` | Stricter: three more planted bugs, and the late publish must have run |
| `faulttest/cluster_test.go`, `schedule_test.go`, `replace_test.go` | Stricter: a check without observations fails, and every seal is checked. The load, faults and seeds are unchanged, after 4 s of refused uploads |
| `faulttest/held_test.go` | The private schedule asserts that nothing is held, which is the new rule. The other also has to reach the step limit |
| `faulttest/process_test.go`, `doc.go`, `planted.go`; `ledger/harness_test.go`, `replicated_test.go`; `node/spool_test.go`, `pacing_test.go` | No assertion changed |
| `node/backup_buffer_test.go`, `repair_test.go`, `fixture_test.go`; `ledger/abbreviation_test.go` | Weaker, and repaired above |
| `node/fixture_sealed_test.go`, `migration_test.go` | The same assertions, on the candidate and the buffer, since the conversion deletes working models |
| `store/recycled_tail_test.go` | Stricter: a real recycled log, opened by the store |
| `ledger/replace_test.go` | Stricter: the former expected failure accepted an unsafe fix. The fence has its own test, and the node's test has the step mode |
| `ledger/hold_test.go` | As strict: an erasure is sealed exactly if its client has no held update, in both formats |
| `ledger/backup_test.go` | **Weaker:** its model expected [a bug](bugs/backup-keeps-sequence-of-omitted-update.md), which is now fixed |
| `consensus/membership_test.go` | The same assertion, through the renamed hook |
| `consensus/split_vote_test.go` | Stricter: the default timeout |
| `node/erasure_test.go` | Stricter: it also searches subdirectories |
| `node/membership_test.go` | As strict: both assertions remain, and the first now interrupts a real removal |
| `node/backup_sketch_test.go` | Exact for the new rule, which erases more |
| `node/replace_test.go`, `admission_test.go` | The same assertions. The set-ups follow the random task ID and the charge for each client |
| `models/recovery/quorum_test.go` | Stricter: it also explores the lowered floor |
| `verify/check_events.go`, `check_updates.go`, `check_reads.go`, `check_served.go`, `entries.go`, `evaluation.go`, `history.go`, `observe.go` | Weaker, and repaired above |
| `verify/load.go`, `exchange.go`, `run.go`, `check.go`, `faults.go` | As strict. An emptied receipt, an `offset_mismatch` or a discarded update is admitted only if the load has asked for it, and has its own check |

In a schedule with discards, each discarded update still widens the range of the groups' counters by one. The events' and the nodes' counts of them are checked exactly.

## Promises

| Promise | Change | Verdict |
|---|---|---|
| An epoch that is unpublished for 30 s is reported | Only one without progress was | Weaker, and restored in the code |
| A restored task accepts the resend of an omitted update | Not if its client was erased | Weaker: an open bug |
| A metric is the mean of the latest 2,000 reports | It counts each client once, over one to two days | The former rule was the bug. A mean over clients has to span the gaps of the rare ones, and [the alternatives](metric-periods.md) keep personal values or miscalibrate. The changelog now has the cost |
| Erased data is gone after `--keep` (7) later backups | `--keep` has no default | It holds with the flag, which the manual's schedule passes. The default deleted the backup that an operator was about to restore. The upgrade step now names the consequence |
| `prepare_optimizer` changes only `Adam` and `AdamW` | It prepares subclasses, or refuses them | Stronger |
| Flower clients run unchanged, and their noise is not bypassed | `adds_noise` and a factory are required | As strong: the client's class is unchanged, and no call can omit the declaration. It has an upgrade step |
| `select_model` ignores a lower `sequence` | Only for the same task or URL | As strong: the sequences of two tasks in two directories have no order |
| A rollback is published within 10 s | The withdrawal is, and the restored model after 100 further clients | It excludes the rule that no two public models differ by a few clients, which was kept. It has an upgrade step |
| A device deletes a withdrawn model | Not on a disk that refuses deletions | Impossible. The limit now says that the withdrawal is repeated, and that a full disk is not meant |
| Blocks are ordered by wall clocks in a restore | Only those of two clusters | Stronger |
| How long a removed voter counts | With `--lost`, until `acfl cluster status` succeeds | The same condition, which an operator can now observe |
| A restarted node repairs for about one epoch | Longer if its disk has lost data | It holds for an intact disk, and an empty one never could |

## The manual

The contradictions that remained were the device rule in three libraries' comments, a lost entry's "withdrawal", what an empty node has when it votes, `--lost`, a rollback beyond `max_groups`, the five contributors,
a backup under load, the time of a held update, the quota's two delays, what an erasure keeps, the recovered languages and the node count.
To find lost facts, every identifier of the manual before its cut, and of release 0.3.1, was compared with the present pages and the code. Those that only `--help` or a docstring needs stayed out.

## The review of `fa3269b0` to `f7a01b08`

A model that had not written the changes read every changed test and checker. Where the table says "ran", it ran the former test on the new code.

| Test or checker | Change | Verdict |
|---|---|---|
| `capacity/limiter_test.go` | Every client now also obeys the limit on check-ins | **Weaker,** now with an expected failure and a row. Ran: with the former workload three tests fail. The rate is 167 to 822 a second instead of 390 to 410, or 0 to 3,000 with held updates, and epochs take 30.1 s and 67.5 s against limits of 30 and 60. The backlog still fits the disks. |
| `node/slow_fsync_test.go` | It ignored 90 s of errors and one refusing node, and its known issue was removed | Weaker, repaired. Ran: it fails. The expected failure and the row are back, beside the new test |
| `TestDialectsKeepTheirGroupsWhateverTheirLag` under a rate limit | First more reports, then relaxed assertions | Weaker, repaired. Ran: it fails, which is a regression. The former assertions are an expected failure, with a row |
| The other tests of drift | Shorter epochs, events allowed, no checkpoint clause, and two tests deleted | Weaker, repaired: all are as at `fa3269b0`. The drift over days is still an expected failure |
| `TestRandomHistoriesKeepEveryGuarantee` | It exempts a child that starts from a faulty model | Weaker, accepted: that case, seed 57 and seed 20 in format 5 each have an expected failure and a row |
| `TestErasedLossesLeaveTheLedgerFiles` | It waits an hour instead of 2 minutes, for two losses | Longer wait, accepted: 2 minutes were never promised, and the manual states the hour |
| `TestRemovalAlsoPublishesUpdatesOfAnOutageThatEndsDuringItsFlush` | Deleted | Accepted. Ran: it fails, but it required a mechanism. Its successor loses the disks in the same outage |
| `TestIsolatedImageFromBeforeGrowthAcknowledgesNothing` | Its configuration names the later members | The same assertion, and two more. The remaining case has an expected failure and a row |
| `congestion_test.go` | A load of 288 instead of 192 | Reverted with the product's constant |
| `TestClusterDiscountsNegatedDeltas` | Only flushes end an epoch | Changed timing, accepted: the limit is the same, and the number of releases depended on the machine |
| `TestScheduleWithLostMembers` | Twice the duration | Stricter: more faults. Its failures were checks without an observation |
| `TestConvergedGroupTrainsRarelyUntilItDrifts`, `TestLargeModelTransfers`, the tests of the probe, the fixtures, the abbreviation, the metric's size, the head's lead and the backup's buffer | Tighter bounds | Stricter |
| `slow_epoch_test.go`, `ledger/backup_test.go`, `separation_test.go`, `test_flower_isolation.py` | They expect a new rule | As strict. The first now has releases, and the last accepts only a client without state |
| `registry_property_test.go` | A rollback need not return a group that a split has returned | Exact for the new rule, with new properties of pauses and withdrawals |
| `handshake_queue_test.go` | Fake sockets, one more poll interval of wait, and the backlog is not counted | As strict for a queue that polls. The test of closed clients moved, and no longer checks the count of shed connections |
| `internal/tools/verify` | Exemptions for each request and group, instead of for all | Stricter |
| The other former expected failures: undoing, pauses, `traffic_share`, `max_groups`, statistics, backups, publishing and `select_model` | The mark is removed | The same or a stronger assertion. The two with a new set-up in the engine also pass with the former one (ran) |
| All other changed tests | Signatures and names | No assertion changed. `models/` is unchanged |

**Known issues.** Each removed row that had no test now has one, and each test that the README named at `1f60495b` is an expected failure.
Two remainders are limits with an argument: a pre-trained variance that is named by its index is not compared, and publications under 0.4.0 are known only to their manifest.

**Promises.** No changed sentence of `guarantees.md` is weaker than at `fa3269b0`. The exception for a disk that refuses deletions is not in 0.4.0's promise, and is unavoidable.
The promise about a changed voter needs format 6, which the upgrade procedure now says. The changelog overstated the fix of drift, and is corrected.

## The review of `f7a01b08` to `2ea2193e`

A model that had not written the changes read all 54 changed files of tests, checkers, fixtures and scripts. Where the table says "ran", it ran the former test or a planted fault on the new code.

| Test or checker | Change | Verdict |
|---|---|---|
| `TestUploadThatDoesNotFitRefusesNoSmallerOne` | Deleted: a new file took its file's name | Weaker, repaired. Ran: it passes, and is back unchanged |
| `noisy_marks` of `acfl verify` | The rise is judged by the marks that no restore has carried | Weaker, repaired. Ran: with under 30 such marks, a history that releases nothing passed with 4,000 observations. It then judges all marks again. Beside enough other marks, a restored sum that is never released passes, as it did before (ran) |
| `communities` of `acfl verify` | It excuses a community whose group is joined by one that the operator has merged | Weaker in that case only, accepted by reading: the community keeps its group, and the reviewer's merge or a fold into that group is still reported |
| `TestErasureOfManyBuffersFitsTheReserve` | A timeout of 5 s instead of 20 | Wrong, repaired. Ran: it also failed on an unlimited disk. With 15 s that control passes |
| `TestSimultaneousCreationsShareTheDisks` | New; it accepted 15 groups on disks for 8 | It now asserts both plans. Ran: creations in turn pass |
| `TestNoClientDominatesAReleaseOfADivergedModel` | It constructs the diverged model, instead of seed 20 in format 5 | The same assertion. Ran: seed 20 now passes, and seed 1 in format 5 fails. That regression now has an expected failure and a row |
| `capacity/limiter_test.go`, `overload_test.go` | Five tests also run without check-ins, which then count no round | Stricter, with the same limits. Ran: they also pass with the former count |
| `TestGroupThatARollbackReturnsCanBeRolledBack` | Replaced | Stricter. Ran: the former assertion holds |
| `TestClientThatOnlyTheBackupHasIsNotCountedAgain` | Deleted | Accepted: it required a mechanism. `TestBackupOfAnotherPastLetsEachClientCountOnce` asserts the sizes in both directions |
| `TestRandomHistoriesKeepEveryGuarantee`, `TestDialectsKeepTheirGroupsWhateverTheirLag` | No exemption of a faulty child; the former rate limit must keep the IDs, and a lower one is the expected failure | Stricter |
| `inventory_test.go`, the tests of nginx and of the chart | More cases and seeds | Stricter |
| `registry_property_test.go`, `ledger/backup_test.go`, `selection_test.go`, `mixture_test.go`, `TestLowerKeepFreesAFullDestinationAfterAReplacement` | They expect a new rule | As strict. A device without data makes exactly one more call of its loss function |
| The other former expected failures: the tiny group, the faulty child, the ask's withdrawal and the pending statistics | The mark is removed | The same or a stronger assertion |
| All other changed files | New cases, shared set-ups, the drivers' commands and a script's subnet | No assertion changed. `faulttest/` and `models/` are unchanged |

**Known issues.** Each test that the README names has an expected failure. The two of a large upload during flushes and of slow noise pass without their triggers (ran).
The review added rows for bugs that only the journal had: those two, seed 1, and two errors of `backups --verify`. A third, the idle child of a young group, was then fixed at the price of a narrower row.
The row on memory now describes a setting below the minimum. Its former case, stored models of ten times the setting, was not run again.

These were open without an expected failure at that commit:

| Bug | Stated in |
|---|---|
| A successor remembers only 64 folded children, so a rollback can miss the models of earlier ones | `operations.md` |
| After a replacement between two unrelated tasks of 0.4.0, or the undoing of an unrelated backup's merge, a client without a signature can be in a wrong group | `backups.md` |
| A deleted task that is restored forgets its later publications | `delivery.md` |
| A second task is refused beside a restored one at its group limit; a node accepts too low a memory setting | The README |
| At a very low quota, 39% of the invited uploads need a resend, instead of 14% | The changelog |
| A child can start from the former entry of a faulty group that has drifted | [The journal](bugs/child-starts-from-faulty-model.md) |

**Promises.** Two had become weaker, and are restored: a restore keeps the space for an outage, and behind nginx a paused node delays an upload by at most 15 s. The bugs that those changes had fixed, or a part of them, are known issues again.
`backups.md` promises that `--verify` reports every backup that has disappeared, to which the README lists one exception.
