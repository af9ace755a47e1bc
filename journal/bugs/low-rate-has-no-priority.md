# A low rate of invitations gave small groups no priority

**Found by** the independent tester `boundaries` (a model). 0.4.0 has it too.

**How it showed.** With a quota of 2 updates a second on four nodes, a small group got 4.5% of its asks, and a large one 4.9%. At four times the quota it was 59% against 1.9%.

**Cause.** The priorities divide the second half of a node's burst, which is empty if the burst is one token.

**Fix.** They divide at least one token.

**Cost.** Below 1.5 invitations a second, each node can invite one more client of a high priority at once. The mean rate is the same.
That recurs after each pause of the invitations. The independent tester `bursts` (a model) measured it with a quota of 1 a second on 12 nodes and only new clients:
39% of the invited uploads were refused at first, against 14% before. Their resends passed. A span of half a token would probably cost less, but was not tried.
`TestLowQuotaInvitesOneClientAtOnceOnEachNode` is its expected failure.

**Test.** `TestSmallGroupGoesFirstAtAnyRate` failed before.
