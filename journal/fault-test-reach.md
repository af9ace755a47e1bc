# What the fault tests reach

**Problem.** The independent tester `review` (a model) measured the coverage of the schedules. They never had a rounded or chunked model, a full cache, an invitation, a resumed upload, an erasure, a rollback or a discard,
and their step limit existed only in tests. Nearly every bug of 0.4.0 lay where held updates or pacing met one of those. Some checks passed with no observation.

## What was added

| Schedule | Beyond invitations, resumed uploads and erasures | New checks |
|---|---|---|
| `TestScheduleWithRollbacks` | 8,192 parameters, caches of 4 models, a quota, rollbacks; with and without working models and held updates | No withdrawn entry is offered, its holders are told, and no held update outlasts the rollback |
| `TestScheduleWithDiscards` | The loss of the payloads of all nodes | Only updates whose payload was lost are missing, and the events count exactly those |
| `TestScheduleWithLargeModel` | 1.1 million parameters, packed, with stored bases; the model's own step limit | |

- Every schedule compares each seal with the step limit.
- The ledger checks its invariants after each command: its counts, its lineage, the rules of holding, the values that must not fall, and that a restart would load its cached state.
  A reload after every command would take quadratic time, so it follows only those that change the control record. The race detector turns the checks on, so CI has them in every test without a further run.
- A schedule fails if a check has no observation, unless it names that check as one that it cannot exercise. A fault usually fails the check-in, so P4 had 1 to 10 refused updates in a run.
  Four seconds without space for payloads at the start raise that to 9 to 22 in `TestSchedule`. Failing the writes did not: the nodes then refuse the check-ins too.

The new checks found no bug in the system, which by then had the fixes for the testers' finds. Three planted bugs show that they can.

## Wrong guesses

- The large model with 96 initial seeds and exact uploads took 12.8 GB and 78 s of CPU time for each seed, and never reached its step limit, a third of the groups. With 20 seeds and packed uploads it takes 5.7 GB and 30 s, and reaches it. It is left out of the race run.
- The first form of the step check used the voters of the seal, and failed after two removals in one epoch. A node counts the voters when it loads a catalog, for its reserve too, so the check omits those seals.
- The check of the events allowed one event for a discard, which by then covered every epoch with a held update.

## Planted bugs that the tests had missed

| Bug | Now found by |
|---|---|
| A stored base made of the candidate | `TestStoredBaseIsTheHeadAndNotTheCandidate` |
| Invitations that ignore the disks' rate; or the congestion's | `TestSmallDisksLimitTheInvitations`; `TestCongestionLimitsTheInvitationsUntilTheNodeIsIdle` |
| A node that counts its own disk | `TestRandomFaults`, in 5 of its 6 seeds: each now ends with a rollback beside silent peers |
| An unchecked nonce | `TestProcessOnCopiedDiskDoesNotDisplaceMember` and two more, which already did |
| A publisher that exempts a group without a model | `TestRollbackToTheInitialModelExemptsNoLaterModel` |

## Still open

- Without working models, a buffer that is applied just once more still looks like momentum. No schedule has a private task with erasures, a named task, or an upgrade.
- `TestPrivateScheduleWithCostlyStepsHoldsNoUpdate` failed `communities` once in 7 runs of seed 5, which CI does not run. A dialect moved from its initial seed to its parent's, without an event on either.
  It has 13 clients in the cohort, and the manual asks for about 15, but the check counts all 18. That cause is unconfirmed, so the check is unchanged.
  It failed once more in about 215 runs, in the same way: the dialect's initial group went from 13 of its 15 updates to 3 of 22, and the reviewer had merged and retired nothing.
  The cohort does not explain the check's verdict, since 9 to 13 of its members have reported by then in passing runs, and the check asks for 8. The rival push was the next guess, because that group is unconfirmed for the whole run.
  But the push summed to at most 0.29 of the centroid in 37 passing runs, and with `rival_push` at 0.12 instead of 0.05 none of 21 runs failed. No run that logged its intents failed, so a refit or an operator's split is not excluded.
- `TestTopicsAndSparseFeaturesAddFewGroups` is deterministic. With 1 of 6 seeds for its population it ends with 21 groups against a limit of 16, after only one split, so the surplus are initial seeds.
