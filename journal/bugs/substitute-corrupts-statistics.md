# Updates from a substitute corrupted its group's running statistics

**Found by** an independent tester (a model), first in a checked history and then with `substitute_ticket_corrupts_statistics.py`. Release 0.3.0 has the bug too.

**Symptom.** Clients got group A's served model as a substitute while A's candidate was ahead, and their updates were then assigned to A. Every client reported a mean of at most 2 and a variance of at least 0.25. The candidate got 3.0 and 0.002.

**Cause.** A substitute's ticket never had `IsLagging`, so A added deltas from its served model, or from a pinned version, to its candidate's statistics.

**Fix.** The ticket has the flag if the substitute's group lags, or if the client gets a pinned version. A then ignores those statistics, as it does for its own clients. Release 0.3.0 reads the flag too, so both releases plan the same slots during an upgrade.

The flag also selects the base of the model step, in whichever group gets the update, and another group's lag says nothing about that group. So a substitute's ticket has the mass `substituteMass`, and the step ignores its flag. The other parameters are stepped as before: the update is maximally stale, and counts as trained from the candidate, also in A.

**Tests.** `TestStatisticsIgnoreSubstituteBehindTheCandidate` and `TestStatisticsIgnorePinnedSubstitute` fail without the fix. On processes the script showed the bug in 3 of 3 runs before it, and in 0 of 3 with it.

**Cost.** None measured. A ticket that a node issued before its upgrade has no flag.

**Rejected.** Marking the ticket only by its mass: a node of release 0.3.0 would count the update and an upgraded one would not, so they would add different clients to one slot.

**During an upgrade.** A leader of 0.3.0 also applies the mark to the model's step. An independent tester (a model) measured a candidate of 2.79 instead of 2.85, with the optimum at 3.
