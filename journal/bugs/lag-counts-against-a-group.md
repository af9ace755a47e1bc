# A lagging model counted as evidence against its group (R3.1)

**Found by** the independent tester `learning` (a model), with four scripts.

**How it showed.** Five nightly dialects were all merged in their second night, ended worse than local training, and no dialect got a group for 28 days.
One measurement merged an established dialect after a day's drift, and `acfl release resume` merged one that had been split off during the pause.

**Cause.** A measured gain compares two heads. The smaller group's head trails the neighbor's after any silence, so its first reports show a negative gain.
That one measurement was the group's result, the permission for its merge, and the refutation of its split.

**Fix.** Lag only lowers a measurement, and only later updates can show it. So a measurement stays pending until a trial has judged a candidate with later updates.
Its lag is what releases have saved since its votes, plus the minimum of that trial's parabola, which does not depend on the length of a converged group's step.

| Decision | It now needs |
|---|---|
| A result, and a merge because results refute the group | A measurement whose lag is below `group_cost` |
| A merge by the group's own measurements, which also refutes its split | Two such measurements, and the latest one |
| A merge that signatures propose, of a group that they once told apart | No bounded gain that exceeds the cost, with its lag added if that is larger than `group_cost`, and one of them if the group is over a day old |

A result is replaced once the group proves a gain above `group_cost`. Stored results that are clearly negative are ignored, so a task that 0.4.0 has blocked splits again.

**Wrong guess: every merge can wait for two current measurements.** Groups of 10 to 15 clients that share one token always lag by 0.02 to 0.10, and get a bounded measurement only every 10 to 30 hours.
The populations Small and Strong of [calibrated-predictions.md](../calibrated-predictions.md) then ended with 8 and 6 groups instead of 1 (seed 9). They now end with 3 and 1.
Signatures do not lag, so a merge that they propose needs only the absence of a veto.

Two designs were rejected without a run. Requiring a trial without a gain since the neighbor's last release never holds beside a busy language.
The largest of a day's measurements is biased by about one standard error, which is most of the difference between a token and a dialect.

**Cost.** Up to 140 bytes of state for each group. Groups of a token are merged later, and some stay: they were merged by their lag.

**Tests.** `TestDialectsKeepTheirGroupsWhateverTheirLag` (nights, sparse nights, held updates, a pause and a rate limit beside a drifting language),
`TestResumptionKeepsADialectThatWasSplitOffDuringThePause`, `TestLaggingMeasurementIsNoEvidenceAgainstAGroup`, `TestOnlyATrialOfLaterUpdatesBoundsAMeasurement`, `TestStoredResultsOfLaggingGroupsRefuteNothing`.
