# Foreign clients degraded a model, and unchecked groups have no routing

**Found by** the developers (K8, K27), and reproduced by the independent tester `known` (a model) with `k27_foreign_voters_replace_model.py`, with and without `--unchecked` (N2.10).

Seven devices of an unrelated language, too few for a group, reported in other hours than a community of 30. Its error rose from 0.06 to 0.3 or 0.5.
Their updates had full weight, and their offers made the group checked by their own votes.

**Fix.** A client is unrelated if its signature projects below 0.25 on its group's centroid, and no coverage includes it. The projection must also be 4 standard deviations low,
both by the spread of the group's other clients and if all of its own distance is noise.

- Its ticket marks its update, which has a hundredth of its weight and does not count in the share of evaluators. An update that reaches a group split off since then is not marked.
- The child of an unchecked group is routed like a new group if the inherited model does not cover its centroid, and its first release steps from the model that its clients got.
- The rule lapses for a day when most of the group's last 32 clients return as unrelated, so a drift is followed as before. It never applies to a noisy, merged or anchored centroid, or in a private task.

Tests: `TestForeignClientsDoNotDegradeModel`, `TestUnrelatedChildOfAnUncheckedGroupStartsFromTheInitialModel`, `TestNoisySignatureDoesNotMakeAClientUnrelated`,
`TestWideSpreadOfSignaturesMakesNoDeviceUnrelated`, and `TestReleasesFollowDriftOfAllSignatures` without reports.

**Cost.** One dot product in each check-in, and one for each update in its epoch.

## Routing in unchecked groups was undone

At first an unrelated client of an unchecked group got a substitute or the initial model. That lowered the worst excess of nightly `languages` without reports from 1.33 to 0.11.
The independent tester `check-learning` (a model) then showed a new bug with `label_skew_gets_initial_model.py`: with Dirichlet label skew, 4 to 6 of 60 honest devices kept the untrained model for good, at an accuracy of 0.03 to 0.26.

| Rule | Worst excess, nightly `languages` | Devices of 60 on the untrained model; with a stronger skew |
|---|---|---|
| Routing below 0.25 | 0.11 | 4 to 6; not run |
| Also 4 deviations below the other clients | 0.63 | 0; 1 |
| No routing, only the weight (kept) | 1.31 | Not run; 0, at the accuracy of 0.3.0 |

A device with only a rare label and a device of another language have equally unrelated signatures, and the model suits only the first. Without reports nothing tells them apart, or corrects a wrong choice.
The old harm ends with a split, and the new one did not. `TestUncheckedModelReachesOutlierThatItSuits` holds the first case, and `TestUncheckedModelIsNotServedToUnrelatedClients` stays an expected failure.

## Other failed attempts

Treating unrelated updates as maximally stale lengthened the optimizer's round, and the error 16 hours after a drift was 0.58 instead of 0.09.
Restarting an unrelated child on its signature alone raised honest losses in 6 of 17 random histories, hence the condition on its updates.
