# A rollback did not withdraw the models of a child that was merged (R3.8)

**Found by** the independent tester `clients` (a model): `merged_child_hides_withdrawn_model.py`.

**Cause.** A device stores a fine-tuned model under its group's ID. A rollback withdrew the IDs of a live child whose head it withdrew, but only replaced the head of a folded one.

**Fix.** Wherever the rollback replaces a withdrawn head, in a group or in a fold's checkpoint, it withdraws that group's IDs. That includes a child that was merged or retired into a third group, which the tester had not tried.

**Second fix.** The rollback knew a folded child only by the checkpoint of its fold, which is [evicted](rollback-omits-earlier-merges.md), and ends if the successor is folded too.
A group now also keeps the IDs of its last 64 folded children that had another group's head, and passes them to its successor. `TestRollbackWithdrawsModelsOfChildWhoseSuccessorWasMerged` failed without that.
Such a child's updates in flight still lose their weight only while the checkpoint exists.

**Test.** `TestRollbackWithdrawsModelsOfEveryChildThatSharedItsHead` failed for all four kinds of fold.
