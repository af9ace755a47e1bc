# The discard of a lost coverage serves a model to clients that it did not cover

**Found by** an independent tester (a model).

**Symptom.** Every copy of a coverage was damaged after a split or a merge. After the discard, a community got another's model: its loss was 1.87 after the split and 1.55 after the merge, against 0.895 for the initial model.
After the merge, one round of loss reports ended that. After the split, whose releases were paused, three rounds did not: a client with a similarity of 1 does not evaluate the initial model.

**Cause.** The discard centers the new coverage on the group's present centroid. Only the lost vector recorded for which clients the model had passed.
A rollback does the same after the discard of a checkpoint's coverage.

**Fix.** Open. Each of three attempts ran both of the tester's cases once on real processes.

| Attempt | Result |
|---|---|
| Set `Unproven`, so that the model covers nobody until reports favor it | After the split, the covered community had the initial model for one round. After the merge it still had it three rounds later (0.021 to 0.984), since the gains of both communities are averaged |
| Take the latest checkpoint's coverage | It fixed the merge. The split stayed at 1.87, which happens whenever the group has no intact saved coverage |
| Take that, or else set `Unproven` | Both cases passed. But the first checkpoint of a child holds its parent's coverage. In the engine's tests, a child then lost its own model (error 0.59 to 0.97), which today's code keeps |

The third also keeps the first's defect in any group without a saved coverage. Nothing that survives the loss tells whether a saved coverage or the centroid is the right one.

**Tests.** `TestDiscardOfLostCoverageKeepsChildUncovered` and `TestRollbackAfterDiscardOfSavedCoverageKeepsChildUncovered` are expected failures. `TestDiscardOfLostCoverageKeepsOwnModelOfChild` fails with the third attempt.

**Cost.** None.
