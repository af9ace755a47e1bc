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
