# One client that repeated its ask deferred all others (R2.5)

**Found by** the independent tester `access` (a model). One invitation also exempted any number of check-ins from their quota.

**Cause.** The limits counted asks. A client that never uploads keeps the highest priority, and each deferred ask lengthened everybody's delay.

**Fix.** A node remembers its last 4,096 charges, by client and index of the client's last update. A repeated ask keeps its invitation, or is not counted in the backlog again.
An invitation exempts a check-in and three repetitions. Nodes do not share that table, so a client can be charged once on each.
One such charge deferred the other clients of a group whose burst is 3, since low priorities could use almost none of it. The first half of a burst is now open to all.

**Cost.** At most 1 MB for each task on each node.

**Tests.** `TestRepeatedAsksChangeNoOtherClientsDecision`, `TestClusterInvitesOrDefersEachClient`.
