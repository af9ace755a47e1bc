# A rollback did not undo a merge that shared its epoch with an approval

**Found by** an independent tester (a model), first in a checked history and then with `rollback_skips_merge_before_approval.py`. Release 0.3.0 has the bug too.

**Symptom.** After a merge and an approval of its successor in epoch V, a rollback to V-1 returned 200 and restored no group.

**Cause.** The approval appended a periodic checkpoint of version V-1 after the merge's, of version V. A rollback undoes the folds that follow its target in that list.

**Fix.** The approval adds no checkpoint then, since the merge's holds the same model. A rollback sorts the list by version, for the checkpoints that release 0.3.0 has stored.

**Tests.** `TestApprovalAddsNoCheckpointBeforeMergeOfItsEpoch` and `TestRollbackUndoesMergeThatIsStoredBeforeItsTarget`.

**Cost.** That hour's checkpoint waits for the group's next release, as it already did after a merge in the preceding epoch.

**Rejected.** Inserting the checkpoint in order. It would hold the coverage and the served mass from after the merge.
