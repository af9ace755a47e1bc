# A private group copies a marked parent's lost model without the mark (open)

**Found by** the independent tester `marks` (a model), in 3 of 3 runs.

**Symptom.** A parent's served model is lost, a discard runs while a voter is down, and a window closes. After the voter returns, the child's window stays unreleased,
so no later window ends. Epochs take 13 s and backups fail until a second discard.

**Cause.** `closeWindow` copies the model's digest to `former_parent` without the mark. Outside a discard, `findLoss` checks only marked groups.

**No fix was attempted.** `closeWindow` could select no marked parent. Marking the child there is insufficient, since `encodeSeed` overwrites the mark.

**Test.** `TestPrivateChildCopiesModelOfMarkedParentOnlyWithMark` is an expected failure.
