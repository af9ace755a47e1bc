# One low report of the disks' room lowered the rate for seconds

**Found by** the developers. `TestSmallDisksServeSteadilyWithNodesDown` requires 15 acknowledgments in every 5 s, and its lowest window in 72 runs had 16.

**Cause.** In that test an epoch's blobs take most of the payloads' space for up to a second. The estimate of the capacity fell at once to the lowest report, and regained a quarter in each poll.
A report also combined free bytes that were up to 0.5 s old with the present reserve and count of updates. So the estimate was 7 to 28 for disks that hold 60, depending on when the polls fell in the epoch.

**Fix.** A node measures its free bytes for each report, and the estimate falls only to what two polls in a row report. Each disk's reserve refuses what does not fit meanwhile.

These are the lowest windows of the runs. All rows but the first have [the single bucket](uploads-are-admitted-in-bursts.md).

| Variant | Runs | Lowest | Median |
|---|---|---|---|
| Before | 12 | 16 | 35 |
| The better of two polls | 24 | 26 | 40 |
| The same, without the slow rise | 24 | 20 | 36 |
| The best of three polls | 24 | 19 | 33 |
| The better of two, and failed uploads count twice | 24 | 17 | 46 |
| A new measurement for each report | 24 | 22 | 36 |
| **The better of two, and a new measurement** | 24, and 72 as committed | 29, and 25 | 46, and 47 |

**Wrong guess.** I expected that the bursts of uploads were the cause. That limit is not active in this test, whose epochs are short.

**Cost.** The rate follows a real loss of space one second later. A node reads the disk's usage once a second for each voter and task.

**Tests.** That test, and `TestOnlyTwoLowReportsInARowLowerTheCapacity`. Only the distribution above shows the new measurement's effect.
