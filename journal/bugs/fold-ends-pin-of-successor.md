# An unrelated group's fold ended the successor's pin

**Found by** an independent tester (a model), with `fold_ends_pin.py retire`. The successor's clients got a bad substitute, and their error rose from 0.31 to 1.02 in 3 of 3 runs.

**Cause.** It is a regression of the fix of [older substitutes after a fold](group-change-serves-older-substitute.md). A fold ended each pin that only the successor had, whichever model the folded group's clients had received.

**Fix.** That part is undone: a fold ends no such pin. The successor still takes the later of both groups' pins.

**Test.** `TestFoldOfGroupWithoutPinKeepsPinOfSuccessor`.

**Cost.** A client of a folded group without a pin can again get an older version of its substitute. `TestClientThatChangesGroupGetsNoOlderSubstitute` has that case, as an expected failure.

**Not tried.** Ending the pin only if the folded group's clients get that substitute. The successor's clients would then still get a version that no reporter of either group has accepted.

**Still open.** A merge can [move the successor's clients to the substitute's own group](merge-moves-clients-off-pin.md), as it did before the regression.
