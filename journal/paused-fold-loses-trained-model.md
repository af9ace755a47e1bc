# A fold during a pause replaced a trained model with the initial one

**Found by** the independent tester `learning` (a model), with `reversed_merge_loses_trained_model.py`. 0.3.0 has it too. It is partly fixed.

In a task from `--from` without reports, a dialect's new devices trained a second group. Releases were paused, and its former devices migrated.
The reviewer folded the trained group into the inherited one, and the error rose from 0.04 to 1.0 until the end of the run: in 10 of 10 runs, and 5 of 10 on 0.3.0.

**Cause.** A fold retains no unchecked model, and a paused successor does not serve the mixed candidate.

**Fix.** `State.CheckFold` forbids the reviewer to fold a group with an unchecked model into a paused one that has never released. An operator still can.
The script now ends at 0.04 or 0.05 in 8 of 10 runs. Test: `TestReviewerFoldsNoUncheckedModelIntoPausedInitialModel`.

**Cost.** Such a fold waits for an approval or a resumption. The reviewer can merge in the other direction meanwhile, which ends the inherited ID.

**What remains**, as in 0.3.0, each with an expected failure:

- Once the inherited group competes, it can win the new devices without any fold. That lasted 1 to 4 epochs in 7 of those runs, and to the end in 2, and in 3 of 3 with `--burst`.
  `TestEndOfAnchoringDuringPauseKeepsTheModelOfNewClients`.
- A paused successor that has released a hardly trained model still takes a trained group. `TestReviewerFoldsNoUncheckedModelIntoPausedEarlyRelease`.

**Rejected without a trial.** A successor that takes the folded model would change its served model without an approval.
Forbidding every fold of paused unchecked groups would end all merges and retirements in a task whose operator approves each release.
