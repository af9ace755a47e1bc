# A fold during a pause replaced a trained model with the initial one

**Found by** an independent tester (a model), with `reversed_merge_loses_trained_model.py`. 0.3.0 has it too.

In a task from `--from` without reports, a dialect's new devices trained a second group. Releases were paused, and its former devices migrated.
The reviewer folded the trained group into the inherited one, and the error rose from 0.04 to 1.0 until the end of the run: in 10 of 10 runs, and 5 of 10 on 0.3.0.

**Cause.** A fold retains no unchecked model, and a paused successor does not serve the mixed candidate.

**Fix.** `State.CheckFold` forbids the reviewer to fold a group with an unchecked model into a paused one that has never released. An operator still can.
The script now ends at 0.04 or 0.05 in 8 of 10 runs. Test: `TestReviewerFoldsNoUncheckedModelIntoPausedInitialModel`.

**Cost.** Such a fold waits for an approval or a resumption. The reviewer can merge in the other direction meanwhile, which ends the inherited ID.

**Rejected without a trial.** A successor that takes the folded model would change its served model without an approval.
Forbidding every fold of paused unchecked groups would end all merges and retirements in a task whose operator approves each release.

## Two further ways to the same loss

| Symptom | Fix | Test |
|---|---|---|
| Once the inherited group competed, it won the new devices without any fold: to the end in 2 of those runs, and in 3 of 3 with `--burst` | The editor drops the refit that ends the anchoring, while the paused group's served model lacks most of its training and its nearest group serves a more trained, unchecked one | `TestEndOfAnchoringDuringPauseKeepsTheModelOfNewClients` |
| A paused successor that had released a hardly trained model still took a trained group | `CheckFold` compares the masses of the two served models | `TestReviewerFoldsNoUncheckedModelIntoPausedEarlyRelease` |

The script's error now stays at 0.04 in every epoch, in 3 of 3 runs with `--burst` and 3 of 3 without.

**Cost.** Both wait for an approval or a resumption. A repeated test of an anchored group now has the lowest urgency, so that a long pause does not take the reviewer's work from other groups.

## A young child of a split

Its mass starts at 0, so `CheckFold` let a hardly trained paused group take it. A child now records the mass of the model that it inherited, and a successor needs as much.
Test: `TestReviewerFoldsNoSplitChildIntoPausedEarlyRelease`. The cost is that a child and a group between its two masses are not folded in either direction during a pause.

## Open: competition during a pause

Two groups that both compete can still exchange clients: `TestCompetitionDuringPauseKeepsTrainedModel` is an expected failure.

**Failed attempts.** Two prototypes routed a paused group's client to a more trained unchecked model. In process, 6 fleets of a language (60 devices) and a dialect (12) ran 80 rounds in a pause.
A cell counts the devices, of 432, whose error rose by over 0.05:

| The client gets | Pause after 2 rounds | Pause after the split |
|---|---|---|
| Its group's model (current) | 86 | 0 |
| The nearest more trained model whose centroid is nearer than the origin, once its group's lacks half of its training | 135 | 24, since the dialect gets the language's model |
| The model of its group at the start of the pause, if that is more trained | 86 | 0 |
| The same, however trained | 60 | 0 |

Only the last removes the 26 cases of the competition; the other 60 follow a merge, and rise by at most 0.15. It is not implemented: it needs a stored copy of all centroids and boundaries for each pause and approval,
which erasures, backups, discards and the disk reserve must cover. Frozen centroids need no copy, but would end all grouping in a task whose operator approves each release.
