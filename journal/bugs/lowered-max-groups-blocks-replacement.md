# With `max_groups` below the group count, no new community got a group

**Found by** the independent tester `console` (a model). The task kept its 4 groups under a limit of 3, and a distinct community had a model worse than the initial one for 15 days.

**Cause.** The reviewer and the pool both refused a split unless one merge brought the count below the limit.

**Fix.** A review may always return to the count from which it started.

**Test.** `TestDistinctCommunityReplacesAGroupAboveMaxGroups`.
