# The means over clients revealed one client, and dropped others

**Found by** the independent tester `archives` (a model), in the [new means](../metric-periods.md).

| Script | Cause | Fix | Test |
|---|---|---|---|
| `metric_difference_reveals_one_client.py` | Two sums of disjoint reports had the same values but one, since clients repeat theirs | A reading is rounded to 2 to 4 deviations over its client count, and its error likewise | `TestTwoReadingsTellLittleOfTheClientThatOnlyOneHas` |
| `occasional_metric_disappears.py` | Only a client's first report counted, whichever metrics it had | The samples record each client's metrics, and an early replacement needs 95% for each | `TestOccasionalMetricHasMostClientsThatReportedIt` |
| `metric_keeps_only_frequent_clients.py` | Each early replacement could drop another 5% | Dropped clients still count until a replacement by age | `TestEarlyReplacementsKeepTheRareClients` |
| `compare_after_merge_in_one_arm.py`, `compare_young_copy.py` | A population was compared although one task lacked a part of it | Two errors include the largest shift that such a part can cause, by the Cauchy-Schwarz inequality | `TestClientsThatOnlyOneTaskMeasuresCauseNoSignificantDifference` |

**Rejected.** Refusing a replacement whose clients differ by fewer than five: the readings while a sum grows have other subsets, and a client that has left would count forever.
Noise from a hash of the state: a guess of the value could be verified. A sample for each metric: 16 times the state.

**Cost.** Rounding adds up to about half to the error of a group of five, and under 1% from 100 clients (computed). An occasional metric delays the replacement of the others, by at most a day.
If all other clients have nearly one value, two readings still show an outlier, as one batch of five does.
