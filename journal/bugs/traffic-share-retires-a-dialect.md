# `traffic_share` retired a dialect whose clients all checked in

**Found by** the independent tester `procedures` (a model). None of a dialect's 15 clients was in a 10% arm, which retired its group after 7 days.

**Cause.** The reviewer counted an absence that the task's own setting imposed.

**Fix.** The absence limit is divided by the least `traffic_share` of the last `retire_after_s`. So a 10% arm waits for 70 days, and the clients have 7 days to return once the share is raised.
A new leader forgets an earlier share. `eligibility` has no share to divide by, so a community that it excludes is still retired.

**Test.** `TestArmWithoutAClientOfACommunityKeepsItsGroup`.
