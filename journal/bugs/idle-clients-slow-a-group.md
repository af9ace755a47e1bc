# A group hardly learned while other clients were idle (R3.4)

**Found by** the independent tester `user` (a model). A new dialect beside 200 idle devices reached a loss of 3.1 instead of 2.2, and the 10% arm of an A/B test gained a third of what the same devices gained alone.

**Causes and fixes.** The rows are in the order of the attempts.

| Cause | Fix | The dialect's loss | The arm's gain, of 0.32 |
|---|---|---|---|
| | | 3.08 to 3.16 | 0.10 |
| The prior took the group for one client | [Sizes count clients](../group-sizes.md), and the weights are raised to a mean of 1/4 instead of 1/6 | 2.96 | 0.06 |
| A child inherited its parent's 15 recent clients, whose first updates kept the mean weight high for 300 updates | They do not count in the child's mean | The script passes | |
| The arm kept the damping of 300 devices. A trial lowered it by at most a factor of 2 for each mass of that damping | A passed trial lowers it by the whole shortfall of the step, up to a factor of 8. Only staleness delays that | | 0.25 |

The mean weight is now at least 1/3, which is that of a task whose clients all report equally often. So no idle client lowers it.
The last row also lets a converged group follow a drift sooner.

**Wrong guess.** The finder and the first attempt blamed the absolute damping and the sizes. The log of each release showed a mass of 0.03 for each update, where the existing rule should have given 0.17.

**Tests.** `TestProgressOfAGroupDoesNotDependOnIdleClients` (distances of 0.28 and 0.63 before), `TestTrialFarShortOfTheOptimumEndsTheDampingOfALargerFleet`.

## Rounding could leave one client's share of a step

With the new weights, one history of `TestRandomHistoriesKeepEveryGuarantee` had a release with 0.44 of its squared norm from one client. Its model had diverged to values of 400, and its step was 1e-4 long.
The rounding to 12 bits removed that step from every used row, and left the rarely used ones, whose offsets are small. Dropping such a step was tried first, at the wrong place: the dominance limit emulates only float32.
A candidate whose whole change is below one rounding step is now stored exactly.

## The dialect sometimes got no group

The script's set-up failed in 2 of 8 runs, and in about 1 of 8 before. Ten clients that repeat their signatures change a sample of 200 too little for a search, which was then due only after 160 epochs.
After half a day, `min_group_clients` arrivals now make a search of the latest members due. Test: `TestSmallCommunityBesideIdleClientsIsSplitWithinADayOfFewEpochs`.
