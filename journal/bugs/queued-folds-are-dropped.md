# With large models, redundant groups stayed (R3.10, K22)

**Found by** the independent tester `learning` (a model): 84 groups for 2 communities at 8 million parameters, and about 100 for 50 at 1.4 million.

| Cause | Fix | Result of its script | Test |
|---|---|---|---|
| The folds beyond one epoch's limit were queued. The first batch raised the successor's revision, so the rest counted as outdated | The reviewer has the limit, and its further tests stay due. The queue is gone | 2 groups, 16 epochs after the first fold | `TestEachReviewUsesItsFoldLimitUntilNoGroupIsRedundant` |
| A fold is dropped while most of the group's updates are held, and those waited for up to 5 minutes | A dropped fold makes them urgent, within the epoch's limit on steps | 50 to 65 groups after 75 s, so the script, whose limit is 55, still failed in 2 of 3 runs | `TestGroupThatAFoldAwaitsIsDueWithoutCredit` |
| A failed test lets the members of each neighbor compete again, against all unconfirmed seeds. The largest group is everybody's neighbor, so about 12 tests used up a review's work. The empty groups have the least urgency, and were first tested after 58 s | A sample competes once in a review, whose pool is constant | 50 groups after 75 s in 2 of 2 runs. With 50,000 parameters, 51 groups after 15 s instead of 96 | `TestOneReviewHasEnoughWorkToRemoveTheRedundantInitialGroups` |

**Wrong record.** This entry first gave one run's 55 groups as the result of the second fix. A log of each test then showed the third cause. No surplus group came from a split: all were initial groups that awaited their test.

**Not kept.** A group without an applied update was made urgent too, so that the reviewer would see its signatures during the warm-up.
On a loaded machine that gave 48, 61 and 94 groups after 45 s, against 78 and 89, and the same 50 after 75 s.

**What still takes time.** The reviewer sees a signature when its update is applied. At 1.4 million parameters one node steps 6 groups an epoch, so the 96 initial groups need 32 s after a warm-up of 26 s.

**Cost.** A new task's epochs take more steps until its redundant groups are gone.
