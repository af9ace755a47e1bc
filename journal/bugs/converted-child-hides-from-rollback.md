# After an upgrade, a rollback left a child on its parent's withdrawn model

**Found by** the independent tester `procedures` (a model): `upgrade_hides_child_from_rollback.py`.

**Cause.** A rollback finds such a child by the group in the ID of its head, and the conversion gave every head an ID of its own group.

**Fix.** The conversion reads the split events. A head that was released no later than its group's split becomes the entry of the ancestor that has the same model.
If that ancestor no longer has it, the head gets an ID of the ancestor at the version of its release.

**Wrong guess.** Comparing digests alone seemed enough, but a parent usually releases again before the upgrade, and format 4 stores no parent in a group.

**Not changed.** A task that 0.4.0 has already converted keeps its IDs until the child's next release.

**Test.** `TestConvertedChildKeepsEntryOfItsParent` was an expected failure, and now covers six histories with a grandchild.
