# The rollback of a chained merge left a community a worse model

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it in two forms.

## The retained model stayed in the wrong group

**Symptom.** A dialect A is merged into its language B, and B into C. After a rollback of the second merge, A's clients get B's model. On 3 nodes their error rose from 0.09 to 0.49, and stayed there for six rounds.

**Cause.** B's merge moved A's retained model to C, and the rollback left it there. A retained model is the default only for its holder's clients. If B's model does not cover A's clients, they still get theirs, so a first script with unrelated communities passed.

**Fix.** After a rollback, each retained model moves to the restored group that wins its centroid, unless that already has two. The error then stays at 0.08. It reads at most two more coverages.

**Failed attempt.** The first version also moved the model of an earlier merge into C to a restored group that merely lay near it, which `TestRollbackKeepsTheRetainedModelsOfOtherMerges` forbids.
While C has that merge's checkpoint, such a model now follows only C's original clients, if a split has moved them out.

**Tests.** `TestRollbackOfChainedMergeKeepsRetainedModelOfFirstGroup` and `TestRollbackMovesRetainedModelWithOriginalClientsThatSplitOff` fail without the fix. `TestRollbackLeavesRetainedModelWithItsClients` is their control.

## An evicted model does not return (open)

**Symptom.** C already retains the model of a small group D. B brings two more, so D's is evicted, and the rollback does not restore it. In the engine D's error rises to 1.35.

**Cause.** A group retains at most two models, and a checkpoint holds none.

**No fix was implemented.** A checkpoint would need up to four more models with their coverages, which changes the catalog, backups, erasure and the disk reserve.
A rollback to the checkpoint of D's own merge restores D's model while C still has that checkpoint.

**Test.** `TestRollbackRestoresRetainedModelThatMergeEvicted` is an expected failure.
