# A node of a cluster's copy made the live nodes discard their ledgers

**Found by** an independent tester (a model). Disk images had rehearsed `member replace` in isolation, and their new node later reached the live cluster. After one crash of the live leader, two or three nodes discarded their stores, in 4 of 4 runs. 0.3.0 was unaffected.

**Cause.** A node without a leader [adopted the membership of any poll](absent-node-learns-members.md). It then polled the copy's address and believed its fence. A compacted log hid the conflict between the histories.

**Undone attempt.** A node adopted an unrequested membership only after 5 s, and only if it reached no majority of its known voters. The tester's script then passed. But an independent tester (a model) found two worse bugs, which 0.3.0 has too:

- An absent node and one old disk image formed their former majority within those 5 s, and lost acknowledged updates, in 8 of 8 runs.
- Empty disks and removed processes counted as reachable, so a returning node never rejoined, in 17 of 17 runs.

That tester's patch, which counts only peers that report a membership, still lost updates in one case. The guard is reverted.

**Why the adoption stays.** Without it, both of those bugs return, and they need only membership changes and an old or empty disk. This one needs a second cluster with the same certificates on the same network. A node cannot tell that copy from peers that have moved in its absence.

**Tests.** `TestLeaderlessMajorityIgnoresMembershipOfCopy` and `TestIsolatedNodeIgnoresMembershipOfCopy` are expected failures.
