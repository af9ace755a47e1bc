# The child of an honest group started from a faulty group's model

**Found by** seeds 20 and 129 of `TestRandomHistoriesKeepEveryGuarantee`. Release 0.4.0 has it too.

**Symptom.** No client reported losses. Only a faulty group's entry covered the child's centroid, so the child started at a loss of 2.5 million.

**Cause.** A child started from the entry that a deciding device at its centroid is offered. Such a device tests the offer, and the child did not.

**Fix.** A child starts from the initial model if that entry is unchecked, and the head of a live group other than its parent or the publisher of its parent's head.
The histories no longer exempt such a child, and both seeds run by default.

**Cost.** With seed 1 and no loss reports, the rule applied to one split of `dialects`, whose mean gap went from 0.0475 to 0.0477. It applied to none of `languages` and `languages-topical`.
Of 200 histories in each format, one of format 5 now exceeds the test's limit: in seed 1, a child that starts from the initial model has losses of 0.168, 0.119, 0.139 and 0.082 after ordinary releases. The limit of a rise is 0.02, so `TestReleaseWithTheWeightsOfFormat5DoesNotRaiseTheLossOfANewGroup` is a new expected failure.

**Regression.** The first version also excluded such a group's former entries. The independent tester `children` (a model) let an honest group drift, and new clients arrive with its former data: their excess loss after four rounds was 0.53 to 0.78, against 0.03 with 0.4.0.
Former entries are now used as before (`TestChildStartsFromTheFormerEntryOfAThirdGroupThatHasDrifted`), so a faulty one can still be a child's start if its group has drifted since. `TestChildDoesNotStartFromTheFormerEntryOfAFaultyGroupThatHasDrifted` is that expected failure.

**Failed attempt, and what remains.** A client without the device rule is still offered that entry, trains from it, and so passes it to its group.
Offering no unchecked entry of another group failed `TestOfferWithoutDeviceRuleIsNoWorseThanInitialModel` without any fault: a community that had drifted, or returned, got errors of 2.21 and 1.44 against the initial model's 1.0.
Without losses, nothing tells a relative's good model from a faulty one. `TestClientWithoutDeviceRuleIsNotOfferedFaultyModelOfAnotherGroup` is the expected failure.

**Test.** `TestChildOfHonestGroupDoesNotStartFromFaultyModel`, formerly an expected failure.

## A diverged model's release

With the weights of format 5, that child of seed 20 also released a change of which one client had 0.52. The fix removes that history, but not the cause, so `TestNoClientDominatesAReleaseOfADivergedModel` now sets the parameters to 10 million itself.
It showed in 3 of 4 histories at that size, and in none of 8 at 100,000 and a million.

Rounding removes the rows that all clients share, and leaves rarely used ones. The limit lowers amplified rows to the others' level, which cannot help once those are gone.
Dropping the whole step would also drop a converged model's last progress in its rare rows, and was not built.
