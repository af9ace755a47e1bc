# A paused group's clients got each new model of its parent (R3.11)

**Found by** the independent tester `learning` (a model): `paused_child_follows_parent.py`.

**Cause.** A client without the device rule must never get an earlier entry of a group than one that it has received, and tells the node nothing. So an inherited head was replaced by its publisher's latest entry.

**Fix.** In a paused group such a client gets the inherited head itself. Once its publisher has a later entry, the reply names it by an ID of the client's own group, which is computed and not stored. These clients never send an ID back, so no withdrawal needs it.

**Rejected.** Offering the initial model (the triage's patch) also changes the served model without an approval. Publishing the head again at the split needs a stored link to its source for withdrawals.

**Tests.** `TestPausedChildKeepsInheritedModelWhileParentReleases`, and a case of `TestOfferWithoutDeviceRuleIsNoWorseThanInitialModel` (errors of 1.79 and 1.31 without the fix, against a limit of 1.09).
The random histories of the registry now take the pause as an input of an offer. They no longer exempt a head from the order of entries.

**A regression of that fix.** The independent tester `remnants` (a model) paused a child whose clients had already followed the parent, and they got a model 4 or 5 releases older, under the new ID. That breaks P3, which is worse than the bug.
The group now records at its pause whether its head was still its publisher's latest entry, and keeps the head only then (`TestPauseOffersNoEarlierModel`). The wrong guess was that no client of a group has had more than its head.

**Open.** A child that already follows its parent keeps following it during a pause (`TestPauseStopsChildThatFollowsItsParent`). Making the parent's latest entry its head would also replace its candidate, which can hold unreleased steps.
