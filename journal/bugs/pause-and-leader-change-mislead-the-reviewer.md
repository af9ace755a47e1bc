# A pause blocked a replacement, and a leader change forgot a traffic share

**Found by** the independent tester `dialects` (a model), each in 2 of 2 runs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| At `max_groups` and during a pause, a distinct community got no group in 5 days. 0.4.0 split it off after 8 hours | A regression of [the bound on a group's lag](lag-counts-against-a-group.md). A pause cleared the bounds of the last measurement and kept the measurement, which then refused every merge | The bounds last until another measurement begins | `TestPauseDoesNotBlockReplacementAtMaxGroups` |
| Two hours after `traffic_share` returned from 0.1 to 1 and the nodes restarted, an excluded dialect was retired | The former share was only in the leader's memory | It is stored beside the task's outages, which serve the same limit | `TestLeaderChangeAfterTrafficShareIsRaisedRetiresNoExcludedCommunity` |
