# The loss of a coverage withdrew an intact model

**Found** in the review of the known limits of 0.4.0 (K31).

**Symptom.** If only the coverage of an entry was lost, a discard withdrew the entry: the offer's error rose from 0.37 to 0.97.
The event of a lost head also gave no measure of what had been served since the entry that replaced it.

**Cause.** The model and its coverage were one unit of recovery.

**Fix.** A lost coverage is computed again from the centroid of the group that published the entry, in every copy. The recovery reads
no vector, so the new one lacks the model's descent. Without such a centroid the entry is withdrawn, as before.
The event has `withdrawn_mass`. An entry stores no count of updates, only their weight.

**A failed attempt.** Keeping the entry with no coverage, as the triage proposed, even only as the head of its own group.
Such a head is offered whenever no other entry covers a client. In `TestDiscardOfLostCoverageKeepsChildUncovered` a split child
of the opposite community then got it, with an error of 1.375 against the initial model's 1.

**Tests.** `TestGroupKeepsItsHeadAfterLossOfCoverage` and `TestRecoveryStatesMassOfLostHead`, which failed without the fix.
The oracle of the tests of all pairs of lost vectors now expects the kept entry.
