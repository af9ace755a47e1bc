# With large models, redundant groups stayed (R3.10, K22)

**Found by** the independent tester `learning` (a model): 84 groups for 2 communities at 8 million parameters, and about 100 for 50 at 1.4 million.

| Cause | Fix | Result of its script | Test |
|---|---|---|---|
| The folds beyond one epoch's limit were queued. The first batch raised the successor's revision, so the rest counted as outdated | The reviewer has the limit, and its further tests stay due. The queue is gone | 2 groups, 16 epochs after the first fold | `TestEachReviewUsesItsFoldLimitUntilNoGroupIsRedundant` |
| A fold is dropped while most of the group's updates are held, and those waited for up to 5 minutes | A dropped fold makes them urgent, within the epoch's limit on steps | 55 groups after 75 s, and then 50 | `TestGroupThatAFoldAwaitsIsDueWithoutCredit` |

**Cost.** A new task's epochs take more steps until its redundant groups are gone.
