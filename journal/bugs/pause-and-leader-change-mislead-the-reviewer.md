# A pause blocks a replacement, and a leader change forgets a traffic share (open)

**Found by** the independent tester `dialects` (a model), each in 2 of 2 runs. No fix was attempted.

| Symptom | Cause | Expected failure |
|---|---|---|
| At `max_groups` and during a pause, a distinct community got no group in 5 days. 0.4.0 split it off after 8 hours | A regression of [the bound on a group's lag](lag-counts-against-a-group.md). A pause clears `BoundedGains`, and `isMeasuredBelow` then refuses every merge until the measurement expires | `TestPauseDoesNotBlockReplacementAtMaxGroups` |
| Two hours after `traffic_share` returned from 0.1 to 1 and the nodes restarted, an excluded dialect was retired. 0.4.0 retires it earlier | `Reviewer.maxExcludedShare` is only in the leader's memory | `TestLeaderChangeAfterTrafficShareIsRaisedRetiresNoExcludedCommunity` |
