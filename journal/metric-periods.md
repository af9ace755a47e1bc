# A metric as a mean over clients

**Problem.** A metric was a running mean over reports, so frequent clients dominated it, and a replaced value only decayed. The fix has three constraints: no client's value may be stored beyond its batch of five, a reading changes only by such batches, and the state is part of every catalog.

| Option | Why not |
|---|---|
| Each client's latest value | Exact, but keeps personal values for days, and takes up to 72 KB for each group |
| One report for each client and day, in the running mean | A regression takes days to show, and a client still counts once for each day |
| Weights by the time since a client's last report | The standard error of repeated, weighted reports has no simple calibration |
| Sums of batches, of which the oldest leave | The latest reports are still mostly those of the frequent clients |
| A window of 2,000 clients | The large arm of a 90/10 test fills it sooner, and so has more frequent clients than the small one |
| **Two sums of each client's first report** | Chosen |

The older sum is shown. The next replaces it when it has 95% of the same clients, or after a day. A bit mask of the clients would drop the late ones at collisions, and those are the rare ones. So each sum keeps its 1,024 lowest client hashes, and weighs a client by the inverse of its chance of admission. That is exact for small groups.

**Failed attempts.**

- At first both sums began together, so they stayed equal and no repeated report ever counted. The next sum now restarts at the first repetition.
- A replacement could then follow a single report. It isolated no value, but the promise is that a reading changes only after five clients, and the existing test of that failed. A replacement now waits for five.

**The comparison** matches groups by the two tasks' events since their common past, and gives each population one weight in both. Its standard error is that of Student's distribution, since a small arm's group can have five clients.

**Result.** `TestComparisonIsCalibratedAndFindsATrueDifference` simulates 200 A/A tests: a 90/10 split, one large and 12 small groups, a fifth of the clients with 70% of the rounds and higher values, and one arm paced to 6 hours. 10 differences exceed two standard errors, and a true difference of 0.04 is found in 20 of 20 tests.

[Three later corrections](bugs/metric-periods-leak-and-drop-clients.md) track the clients of each metric, and round a reading.

**Cost.** Up to 10 KB, or 14 KB with 16 metrics, for each group of a task with metrics. In a group whose sample changes daily, a report counts for one to two days, where the latest 2,000 could span hours. The shares of failures stay running means over rounds, so they are as quick as before.
