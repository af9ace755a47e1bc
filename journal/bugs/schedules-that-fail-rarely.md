# Fault schedules that fail rarely

**Found by** `scripts/run-fault-schedules`. At ef4b38c9, 250 of 250 passed from seed 5000. At 2ea2193e, from seed 6000, those below failed. In each, the checks of receipts, counters, working models and state hashes passed.
**None is explained, and no check was changed for them.** A failure now logs its events.

| Schedule | Violation | Guess, not verified |
|---|---|---|
| `TestScheduleWithRollbacks`, seed 6021 | Group 105 counted 8 updates as released, and its served model never had their marks | It was a group that a rollback had returned. Updates from a withdrawn model have a millionth of their weight, which a rounded model can lose |
| The same seed, in 1 of 66 repetitions | After the reviewer's merge of group 67 into 7, a model had marks that group 7 had not released | A child of 67, split one version earlier, still served them, and the check expects them in the successor |
| `TestPrivateScheduleWithReplacements`, seed 6052 | Marks rose by 1.37 deviations at their release, and by 2.16 at the next | The mean at the release includes restored sums, whose noise is several times higher |
| `TestSchedule`, seed 6228 | A group served 27 updates of its community, and then 8 beside 7 of another | An operator merged that other community into a third group four times in that time |
