# A community that drifted was split from itself (R3.5)

**Found by** the independent tester `learning` (a model). The first 5 to 8 clients to return were split off, all others followed, and the group was retired with its name and checkpoints.

**Cause.** The search compared new signatures with outdated ones.

**The present fix** is [a bounded wait](../continuation-of-a-drifting-group.md#what-remains), which leaves the bug open for larger communities. The rest of this entry describes two earlier attempts. Only the reset of the centroid remains of them.

**First fix.** If most of one side have changed their signatures, and under 4 of the other have reported since, the split is pending.
It is tested once 4 clients report on the outdated side, and dropped once 4 of that side's clients report on the other.

**Failed attempt.** Waiting only for the larger side passed the script. The property test with nightly dialects then showed the mirror image: the last clients to return were split off, several times a night.
A symmetric rule without memory would never split a nightly dialect whose data is new in each round, since one side is always the older. So the pending split keeps the time.
Reports of the same epoch first counted as outdated, so a paced dialect that had reported once beside its language waited for a day (`TestNewDialectThatReportsOnceBesideChangingSignaturesIsSplit`).

**Cost.** If clients have new data in each round, a dialect that is found outside its hours gets its group in its next ones.

**Tests.** `TestCommunityThatDriftsAsAWholeKeepsItsGroup`, `TestClientsThatDriftApartAreSplitOnceTheOthersReport`.

## The centroid must then follow

Without the split, the group's centroid stayed behind, since a spare won the drifted signatures. Its new models were therefore offered to clients that had not drifted:
`TestOfferWithoutDeviceRuleIsNoWorseThanInitialModel` had errors of 1.13 and 1.43, against the initial model's 1.04.
A test now resets a centroid that is further from the mean of the group's latest clients than they are. A client without the device rule gets no unchecked head that has moved away from it.

## A drift over days

If the others keep reporting, as during an app's rollout, the split is right when it is made. The parent is retired once it is empty.

**Failed attempt.** A group that had lost four fifths of its clients to a younger one reclaimed that one, with its centroid, its candidate and later its head.
The independent tester `late` (a model) then found four bugs in it. It replaced the head of a paused group without approval. The publisher counted the clients from before the drift,
and so published a model that differed from a public one by 15 clients. The manifest ranked the model from before the drift first. A rollback withdrew all the group's earlier entries.
Each came from one ID with two histories, and it also failed across a leader change, so it was removed. Passing only the name to the younger group would have fewer states.

## Four regressions

The independent tester `dialects` (a model) found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new community took over the group of a dialect that was idle for a day | Clients that had changed their signatures and come from another group counted as a drift of this one | Only a client that was in the group at the other side's last reports counts | `TestClientsThatJoinAnIdleGroupAreSplitOffAtOnce` |
| After a group had reclaimed its clients, they got its model from before the drift until a trial passed, and throughout a pause | The merge kept the successor's head | No group reclaims clients any more | `TestCommunityThatDriftsOverDaysKeepsItsGroup` |
| A later dialect got no group in 30 days | A split whose outdated side had left waited for ever, and hid every part of its clients | It is dropped at the absence limit, and hides only its own partition | `TestDriftBesideDepartedClientsBlocksNoLaterDialect` |
| A dialect of 20 had the size 195 | Its repeated reports during the wait counted in the child's share | Reports during the wait do not count. The test also showed that a dropped split must make the search due again | `TestReportsDuringAWaitDoNotInflateAChild` |
