# The dashboard showed a failing fleet as healthy, and origins that never happened (R6.5)

**Found by** the independent tester `dashboard` (a model), in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| No alarm while 98% of the rounds failed | The overview read no failures | A group in which most reported rounds fail needs attention, and raises an alarm |
| No "Candidates diverge" during a pause | It required the state `held` | Any reset since the last release counts |
| "Split from group 44" for a group that a restore returned | The page ignored the event's `restored_group` | "Restored from group 48" |
| "Restored as group 30", which only absorbed the restored group | `restored_as` is the group that has the clients now | The page and `acfl group history` say that |
| A node that waited for another was green | The page never probed the members | It does while a majority is reachable and has no leader, and shows each reason |
| Three metrics were clipped at 1280 px | The table had 7 of 12 columns | With metrics it has the whole row |
| The admin token stayed in the form after a refusal | Only a success reset the form | Each submission clears it |
| A slow rename's error appeared on another group | The form is shared | A result is dropped once the page has changed |
| The backup token was called a client's | Both get 403 | The text names both |
| `/tasks/NAME/dashboard` gave 404 | The router's own redirect would lose the task, so it was refused | A relative redirect |

**Tests.** Four cases of `TestPageDescribesGroupsCorrectly`, `TestTableShowsThreeMetricsWithoutClipping`, `TestFailedRenameIsNotReportedOnAnotherGroup`, `TestRootRedirectsToDashboard`, and the cases `tokens`, `restored clients` and `recreated cluster` of `TestPageOnRealNodes`, which had asserted three of the wrong texts.

**Two remainders**, found when a model that had not written the fixes repeated the steps on real nodes:

| Symptom | Cause | Fix | Case of `TestPageOnRealNodes`, seen to fail |
|---|---|---|---|
| The waiting node's reason was only "node 3 is starting" | The first test had supplied the reason itself. A real probe returned the node's state, and not its alarm | The probe's reply has the alarms, also in `acfl cluster status` | `waiting node` |
| "The split removed the name" after a rollback | A rollback returns a group by a split event, whose type the rename took as its cause | The cause is the rollback. Stored events keep their text | `returned name` |

The case `replacement` confirms in the browser that [a restore is the latest release](replacement-is-no-release.md).
