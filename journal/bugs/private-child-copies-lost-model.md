# A private group copied a marked parent's lost model without the mark

**Found by** an independent tester (a model), in 3 of 3 runs.

**Symptom.** A parent's served model is lost, a discard runs while a voter is down, and a window closes. After the voter returns, the child's window stays unreleased,
so no later window ends. Epochs take 13 s and backups fail until a second discard.

**Cause.** `closeWindow` copies the model's digest to `former_parent` without the mark. Outside a discard, `findLoss` checks only marked groups.

**Fix.** A marked group is neither a parent nor a peer, whose model the release would read instead. Marking the child in `closeWindow` is insufficient, since `encodeSeed` overwrites the mark.
On 3 nodes, two later windows then end at once, whereas both were refused after 13 s (one run each). Without the fix they also end if no window closes while the voter is down.

**Cost.** While its parent is marked, a group does not copy that parent's steps.

**Tests.** `TestPrivateChildCopiesModelOfMarkedParentOnlyWithMark` and `TestMarkedGroupIsNoPeer` fail without the fix.

## Other copies (open)

Both are shown only in the engine, by expected failures. A second discard replaces the copy.

| Copy | Why it is not fixed | Test |
|---|---|---|
| The epoch of the discard itself closes a window | A step sees other groups only at the previous version, which has no mark yet | `TestPrivateChildCopiesNoLostModelInEpochOfDiscard` |
| A comparison copies a marked neighbor's model | Postponing the comparison removed the copy, and was undone. It also postponed the one with the initial model, even if only a checkpoint was lost | `TestComparisonCopiesModelOfMarkedNeighborOnlyWithMark` |

`stepPin` copies a substitute's model in the same way. That was not tested.
