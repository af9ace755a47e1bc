# A paused group's clients got each new model of its parent (R3.11)

**Found by** the independent tester `learning` (a model): `paused_child_follows_parent.py`.

**Cause.** A client without the device rule must never get an earlier entry of a group than one that it has received, and tells the node nothing. So an inherited head was replaced by its publisher's latest entry.

**Fix.** In a paused group such a client gets the inherited head itself. Once its publisher has a later entry, the reply names it by an ID of the client's own group, which is computed and not stored. These clients never send an ID back, so no withdrawal needs it.

**Rejected.** Offering the initial model (the triage's patch) also changes the served model without an approval. Publishing the head again at the split needs a stored link to its source for withdrawals.

**Tests.** `TestPausedChildKeepsInheritedModelWhileParentReleases`, and a case of `TestOfferWithoutDeviceRuleIsNoWorseThanInitialModel` (errors of 1.79 and 1.31 without the fix, against a limit of 1.09).
The random histories of the registry now take the pause as an input of an offer. They no longer exempt a head from the order of entries.

**A regression of that fix.** The independent tester `remnants` (a model) paused a child whose clients had already followed the parent, and they got a model 4 or 5 releases older, under the new ID. That breaks P3, which is worse than the bug.
The group now records at its pause whether its head was still its publisher's latest entry, and keeps the head only then (`TestPauseOffersNoEarlierModel`). The wrong guess was that no client of a group has had more than its head.

**One rule for every pause.** That flag missed a child that already followed its parent, and the independent tester `late` (a model) showed that a pause of 0.4.0 or of a predecessor task lacked it.
It was set by one of the four causes of a pause. Now each step and each edit stores the entry that such a client is offered, and the registry keeps that entry. An absent or withdrawn one stands for the publisher's latest.
Making the parent's latest entry the head was rejected, since it changes the export and the model of deciding clients without an approval. The cost is one more stored model for such a child.

Tests: `TestPauseStopsChildThatFollowsItsParent` (also after an upgrade and a restore; it includes `TestPauseOffersNoEarlierModel`), `TestChildOfAnInheritedPauseKeepsItsModel`, and a property of the registry's random histories: only an approval or a rollback changes a paused group's offer.

The independent tester `swaps` (a model) found two regressions of that rule. A paused child's rollback to its inherited entry served the parent's latest, since nothing was stored: a rollback now stores the entry that it restores (`TestRollbackOfAPausedChildServesItsCheckpoint`).
In a rolling upgrade, nodes of 0.4.0 offered the latest entry and the others an earlier one: the rule now begins with format 6 (`TestPausedChildGetsTheOfferOfTheEarlierReleaseDuringAnUpgrade`).
