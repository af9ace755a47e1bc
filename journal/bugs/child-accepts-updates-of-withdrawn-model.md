# An update from a withdrawn model kept its weight in a child group

**Found by** the independent tester `recorder` (a model). After the rollback of a parent and of its child, a late update that was trained from the withdrawn model had the coefficient 0.37 in the child, against 7e-7 in the parent.

**Cause.** A ticket names a group and a version. A rollback discarded a child's versions only if the child still served the withdrawn entry, and the child's own rollback only those after its first checkpoint.

**Fix.** Wherever a rollback replaces a withdrawn entry in another group's checkpoint, it discards the versions up to that checkpoint. That includes a child that was folded since.

**Test.** `TestRollbackDiscardsUpdatesThatChildrenTrainedFromWithdrawnHead` failed for a merged child and for one that had released.
