# An idle child was offered the other side's models

**Found by** the independent tester `finals` (a model), in 2 of 2 runs. Release 0.4.0 has it too.

**Symptom.** Most of a group's clients change their dialect while the rest are idle. The excess loss of the idle clients' offer rose from 0.001 to 0.34 and 0.37, if they sent no `Acfl-Decide`.
The same happened if a larger community of new clients arrived.

**Cause.** The smaller side becomes the child, and a child without a release follows its parent's head, which the changed clients train.

**Invariant.** A child follows the publisher of its head only if that still has the clients for which the head was trained.

**Fix.** The split compares the head's anchor, and those of its publisher's periodic checkpoints, with the two centroids. If the child's squared distance is under half the other, it sets one flag, and the child keeps its entry by the mechanism of a pause, until its own release.
The flag only has an effect while the head is inherited, and nothing clears it. An absent flag gives the former behavior, as does a cluster that still has a node of 0.4.0.

| Other option | Why not |
|---|---|
| Leave the ID to the side that is nearer to the anchor | A community that drifts as a whole, and mostly within one epoch, would lose its ID, which it now keeps |
| Never follow the parent | Every client that moves to an ordinary child would get an earlier model of its former group, and a small child would miss its parent's early training |
| Decide at each check-in, without a flag | The centroids move, so the offer could return from a later model to an earlier one |

**What remains.** The updates before the split still train the common model: 100 new clients in one epoch moved it from 0.05 to 0.23, against 0.30 for local training. Without loss reports, 200 at a distance of 1 move it to 0.37, which is an expected failure. On a cluster, that also happened with loss reports, in 2 of 3 runs at a distance of 1.5. A client without a signature stays in the parent.

**Test.** `TestIdleSideOfASplitKeepsItsModelWithoutDeviceRule`. Without the fix, the distance of the offer rose to between 0.40 and 0.64 in the 12 cases whose idle side is the smaller.

## Found in the fix by the independent tester `clusters` (a model)

| How it showed | Cause | Result |
|---|---|---|
| The rollback of a merge returned an idle child whose offer went from 0.01 to 0.38 | The returned group had the successor's flag | The fold records the flag. `TestRollbackOfAMergeReturnsAnIdleChildWithItsModel` |
| Found by `children`: a returned child that had followed its parent to 0.06 was back at 0.7 | The first repair of the row above gave every returned group the flag | The same record. `TestRollbackOfAMergeReturnsAChildThatStillFollowsItsParent` |
| With 200 newcomers to 100 idle clients, the child still follows | A release before the split has the newcomers' anchor, although its model is still mostly the idle side's | The checkpoints' anchors count too. `TestIdleCommunityKeepsItsModelAfterABurstOfManyMoreNewClients` |
| With distant newcomers, it gets the initial model | Its head is an earlier entry, but it kept the parent's latest, which does not cover it | It keeps its head. The same test |
| An idle child of a young group stays at 0.32 to 0.53, while its parent's close dialect reaches 0.10 for it | The flag does not ask how far the head is trained | A publisher that is under one half-life of support old is always followed, as in 0.4.0. `TestIdleChildOfAHardlyTrainedGroupBeatsLocalTraining` |

Among 36 bursts of 100 to 400 newcomers beside 50 idle clients, at distances of 0.4 to 3, 24 ended at the dialect's or the initial model before the second and third rows were fixed. None does now.

Nothing stored shows how far a model is from convergence, so the group's age stands for that. A bound on the publisher's further mass, as for a folded head, would end at once when many new clients arrive.

Never following was built, and needs no flag. But a client that moves from the parent to an ordinary child would get an earlier model of the parent, which [was a bug before](../model-registry.md#p3-for-clients-that-do-not-decide).
The first version had that flaw in 4 of 8 splits of two equal communities, hence the factor of a half: `TestChildWhoseSideTrainedTheHeadNoMoreThanTheOtherFollowsItsParent`.

**Open, and older than this fix.** The independent tester `repairs` (a model) paused a following child, merged it and rolled that back. Until the resumption it had the head of its split (0.8 instead of 0.06), since a fold does not record the paused entry.
`TestRollbackOfAMergeReturnsAPausedChildWithTheModelThatItHad` is the expected failure.

## Verdict: the fix stays

These are excess losses of an idle child's offer on a cluster, for clients without the device rule. Local training has 0.09, and the initial model 1.0.

| The group at the split | Without the fix | With it |
|---|---|---|
| Trained; most clients change their dialect | From 0.001 to 0.33 to 0.37 | 0.001 to 0.04 |
| Trained; a larger dialect arrives | From 0.001 to 0.36 to 0.39 | What the newcomers have trained before the split: 0.07 to 0.17 |
| Trained; a larger, distant community arrives | From 0.001 to 1.0 | 0.001, or 0.46 after such a release |
| Its first release; most clients change to a close dialect | From 0.32 to 0.53 down to 0.08 to 0.10 | The same. Without the bound on the age, it stayed at 0.32 to 0.53 |

The regression was first recorded as a cost. A test then showed it for an ordinary dialect of 20 too: a young group's centroid has so little mass that their first updates move its anchor to them. Hence the bound.
It leaves the former bug in a group that is trained on its first day: `TestIdleChildOfAGroupThatIsTrainedOnItsFirstDayKeepsItsModel` is the expected failure. An older group that is still hardly trained keeps its model, and misses the gain of the last row; that was not measured.

With `--deploy-offers` and seed 1, the fix without that bound changed the mean gap of nightly `dialects` from 0.0661 to 0.0660, and left that of `languages-topical` at 0.0966.

**Open.** The independent tester `repairs` (a model) showed that the bound on the publisher's age misses a task that was created 25 hours before its first client: an initial seed is as old as its task.
The idle child then stays at 0.23 to 0.48, against 0.09 with 0.4.0. A test in the simulator was dropped, because it also failed without the idle day.
