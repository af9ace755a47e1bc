# A drifting community's ID: a bounded wait, and a swap that was removed

**Result.** Only [the short wait](#what-remains) is in the code. The swap was built, and [removed](#why-it-was-removed) after its second tester. Commit `8519f0b8` has it, with its tests.

**Problem.** A community that drifts must keep its ID, name and checkpoints (R3.5). A new dialect must not train the model of its idle language.
When the first changed clients report, the two cases have the same updates.

| Option | Result |
|---|---|
| [Wait with the split](bugs/drifting-community-is-split-from-itself.md) | Five regressions. The last, [a wrong model for the idle side](bugs/waiting-split-trains-idle-language.md), is inherent. It never covered a drift over days |
| Wait, and hold the releases meanwhile | Not built: a replicated state that meets pauses and rollbacks, and stops a drifting community's learning |
| Split at once, and leave the ID to the changed side | Not built: a dialect would take its language's name, and its clients without a signature |
| Pass only the name to the younger group | Not built: the ID and the checkpoints are still lost |
| Merge the younger group into the older one, with its centroid, candidate and head | Built and removed. The result had parts of both groups, which gave four bugs |
| Swap the two IDs, then retire the empty group as usual | Built and removed; described below |

**Invariant.** The clients keep their whole group: centroid, candidate, optimizer, buffer and release check. Their models become further entries of the older ID, as by an approval.

| Bug of the earlier merge | Now |
|---|---|
| A rollback withdrew the group's earlier entries | The head is published again under the older ID, as is each entry in the younger group's checkpoints. The younger group's entries are withdrawn with that head |
| A paused group's head changed | A pause or a pin leaves the ordinary retirement |
| The publisher revealed 15 clients | The count of contributors restarts |
| The manifest ranked the model from before the drift first | A merged group's file keeps its rank for as long as it is published. That holds for every merge |
| A leader change lost the lineage | Each seed stores its net outflows of clients, which the sizes already compute. If they are absent, the group is retired as in 0.4.0 |

The engine decides when it applies a retirement. The reviewer lost its three times for each client, and the state of a waiting split.

**Wrong guess.** Splitting at once seemed free once the ID returns. But dialects of 20 that report on some nights only, under a drift of 0.44 a day, were split every night.
Their errors rose from 0.47 to 0.58 on average. So a group of up to 24 clients is not split while the previous signatures of one side lie on the other, and that has not reported since.
The errors are then 0.48. The rule is a function of the sample, which keeps a previous signature in such groups, and it ends with the changed clients' next report.
At worst, 18 of 24 clients moved the others' model from 0.05 to 0.15 (local training: 0.30). With a limit of 40 clients, 30 moved it to 0.33, which is why the limit is lower.
Under a rate limit, clients that have not reported for days are still split off until they do. The errors there were no worse (0.37 against 0.42).

A drift of all communities then showed three cases in which the ID was still lost: the outflow lacked the clients that the split itself had moved, the emptied group's size still had them, and the child had not released yet.
`TestSharedDriftMovesNoDialectToAnotherGroup` covers them. At 1.5 times the dialects' distance a day they still fall to their language, since their centroids do not follow it by day (`TestFastSharedDriftMovesNoDialectToAnotherGroup`).

**Costs.** One community of 200 under a continuous drift was split 7 times in 25 days, against 0 to 2 times with the wait and 8 or 9 in 0.4.0. It ended in one group, as with both.
Until the older group would retire, the community has the younger ID. That takes up to 7 days if 4 or more of its clients have left for good.
A private task knows no outflows. A seed stores up to 8 of them.

With the swap, `TestCommunityThatDriftsOverDaysKeepsItsGroup` passed, also across a leader change. The tests of the swap that this entry names were removed with it.

## Found by the independent tester `swaps` (a model)

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new community of 100 took the ID and name of an idle group of 30, which had received its first updates | Clients that only passed through counted as an outflow | The group must also have lost half of its established count, which at most doubles in a day. The undoing of a merge is no outflow | `TestNewCommunityDoesNotContinueTheGroupOfItsFirstUpdates` |
| After a continuation, the latest checkpoint was ten days old | The younger group's checkpoints ended, as in any merge | They follow the older group's earlier ones | `TestContinuationJoinsTheHistoriesOfBothGroups` |
| After a restore, a rollback served a merged child's faulty model again | The restore did not renumber the records of descent | It does | `TestRollbackWithdrawsReleaseOfChildThatWasMergedBack` |

## Why it was removed

The independent tester `lineage` (a model) then found two wrong models in a rollback across a swap. The older ID's faulty entries from the time when both groups were live were not withdrawn.
And all entries of the younger ID were, so a dialect that descended from a good one returned with its language's model (0.006 to 0.48).
The invariant was false: while both groups train, the two histories are parallel, and no order of entry IDs makes them one. Withdrawing by version for both IDs might repair those two, but it was the fifth repair, and the bug is only a lost name.

## A third attempt: the changed side keeps the ID

This needs no state. If the child's clients had reported before, and under 4 of the other side have reported since their change, the split is reversed.
The outdated side becomes the child, [keeps its model](bugs/idle-child-follows-parent.md), and retires once its clients have returned. It was built as an experiment of eight lines.

| Case | Now | Reversed |
|---|---|---|
| 80 clients drift at once (`TestLargeCommunityThatDriftsAsAWholeKeepsItsGroup`) | Loses its ID | Keeps it |
| Dialects under a rate limit, both cases | Lose their IDs | Keep them |
| A drift over days | Loses its ID | Loses it: the old side still reports, so the split is right when it is made |
| 20, 60 or 90 of 140 clients change while the others are idle (`TestNewDialectDoesNotTrainItsIdleLanguage`) | The language keeps its ID | The dialect takes it, in 4 of 4 cases |

It was not kept. The first and the last case send the same updates up to the split, so no rule at that time gets both right, and the last error is the worse one.
The language's name would describe 20 of its clients, and its clients without a signature would be served the dialect's model. A drifted community only loses a name and checkpoints, and its ID is redirected.
Only a later correction can serve both, and each that was built gave one ID two histories.

## What remains

A group of up to 40 clients is not split while most of one side have come from the other with their last report, and the other has not reported since.
That ends once `(updates since their change / 48)²` times the sides' squared distance exceeds their squared radius, which estimates when the model could be worse than local training. The 48 is from two runs with a quadratic loss, in which 18 and 30 updates moved a model about a quarter and half of the way.
The idle side's worst distance in `TestNewDialectDoesNotTrainItsIdleLanguage` is 0.15, against 0.30 for local training, and a larger group's does not rise.

**Cost against the unbounded wait.** A larger community that drifts is split from itself as in 0.4.0, and can lose its ID: `TestLargeCommunityThatDriftsAsAWholeKeepsItsGroup` and `TestCommunityThatDriftsOverDaysKeepsItsGroup` are expected failures.
So can a dialect under a rate limit and a continuous drift. For that case `TestDialectsKeepTheirGroupsWhateverTheirLag` now demands that no group is merged and that each dialect has its own, and its former demand of unchanged IDs is an expected failure.

**Since invitations follow their priority at low rates too** (`f8645f4b`), the client with the oldest signature is invited first. Dialects of 20 under that drift then keep their IDs with 6 of 6 seeds at 1 update an hour, and with 5 of 6 at 0.5, against 1 and 0 before.
So the case of 0.5 has its former demand again. At 0.25, where a pass over the clients takes over three days, all 6 lose an ID, and that is now the expected failure.

**The script of R3.5 is intermittent.** It showed the bug in 4 of 49 runs at `fce1d56b`, and in none of 31 at `a4d1951b`, which chance can explain. Two further runs ended in the set-up, before the community had converged.
In the three failures with a log, the split was 20 against 20. In the one with a trace, the returned clients had reported again, which ends the wait, just before they were a majority.
