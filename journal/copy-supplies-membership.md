# A node of a cluster's copy made the live nodes discard their ledgers

**Found by** the independent tester `former` (a model). Disk images had rehearsed `member replace` in isolation, and their new node later reached the live cluster. After one crash of the live leader, two or three nodes discarded their stores, in 4 of 4 runs. 0.3.0 was unaffected.

**Cause.** A node without a leader [adopted the membership of any poll](absent-node-learns-members.md). It then polled the copy's address and believed its fence. A compacted log hid the conflict between the histories.

**Fix.** A node adopts an unrequested membership only if it has run for 5 s, and reaches neither a leader nor a majority of the voters that it knows. Such a majority would know of any change.

**Cost.** A node that missed the replacement of its peers rejoins up to 5 s later.

**Open.** A node that reaches no majority still believes the copy, and can discard its ledger. It cannot tell the copy from peers that have moved in its absence. `TestIsolatedNodeIgnoresMembershipOfCopy` is the expected failure.

**Tests.** `TestLeaderlessMajorityIgnoresMembershipOfCopy` failed before. The tester's script passed after the leader's crash, twice after a restart of all nodes, and as its control.
