# A rollback hides a retained model from the clients of a third group

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it in the engine.

**Symptom.** A dialect is merged into its language and split off again. Its new group still trails the retained model when an operator merges a distant group into it, so the dialect returns to the language's group, and keeps its retained model.
After another merge and its rollback, it gets the language's model. On real nodes the error rose from 0.06 to 0.61 twice, and in the engine it rises to 1.40.

**Cause.** A checkpoint holds neither `Trailing` nor `SubstituteGains`, and `Restart` clears both. The restored model therefore has its full score instead of a quarter, and replaces the retained model as the dialect's only substitute.
Unlike the retained model, it is not the default, so the dialect gets the served model of its group.
This is established for the engine. The logs of the real runs agree with it, but do not record the flag.

**Wrong guess.** `moveRetainedModels` is not the cause: the model stays in its holder, and the error is the same if that function moves nothing.

**Failed attempt.** Keeping `Trailing` in `resetModel` restores the dialect's model only until the next epoch, in which `ReviewTrailing` clears a flag without gains. It does not help a merged group that returns.

**Fix.** Open. The gains hold client keys, so a checkpoint needs a stored flag of its own, and a new rule for when that ends.

**Test.** `TestRollbackOfTrailingGroupKeepsRetainedModelInThirdGroup`, an expected failure for each side of the merge.
