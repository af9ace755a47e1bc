# A diverged node does not stop after all its peers have moved

**Found by** an independent tester (a model).

**Symptom.** A node was absent while [a rollback with a silent peer](diverged-node-keeps-serving.md) removed its last entries from the majority, and while `acfl member replace` moved both peers to new addresses with empty disks. After its return it was unready and answered a read with 503, but it did not stop within 30 s, and no node reported the conflict. That held for a paused and for a restarted node. Without the rollback, the node was ready at once.

**Cause.** The node knows only the former addresses, so its own polls reach nobody. The peers' polls carry the new addresses, but `handlePoll` adopts no membership from a requester whose history conflicts. It cannot confirm the requester at the former address either, so it returns an error, and the peers never see its history. The peers' new Raft IDs are not in its membership, so [their conflicts do not count](former-disks-stop-members.md).

**End of the state.** Once the majority's applied index passes the node's, a poll no longer shows the conflict. The node then adopts the membership, polls the new addresses, learns of the conflict and stops. On real processes it had set its store aside and exited after 1,600 further entries, in 2 of 2 runs.

**Attempt, not kept.** Without the condition on the history in `handlePoll`, the node stopped in both cases of the test, in 20 of 20 runs. But that condition protects a node that reaches no majority from [a copy of its cluster](copy-supplies-membership.md) with a visible conflict. Such a node would poll the copy's addresses, and could set an intact ledger aside; this follows from the code and was not run. A node that stays unready does less harm.
The attempt was also incomplete. When a delayed poll supplied an intermediate membership of five nodes, two conflicts were no majority, and the node raised the alarm but kept running: `processAnswers` takes no newer membership from a conflicting reply.

**What a fix would need.**

- To stop: evidence that the requesters are the node's moved peers, and not a copy. Both have the cluster ID, the certificate authority, a newer membership and another history, so the evidence must come from outside the poll, such as an operator's confirmation of the addresses. [`peer.members` alone did not suffice](upgraded-node-misses-replaced-legacy-peers.md). The node must then count the conflicts against the peers' newest membership.
- Only to report: a reply to an unconfirmed poll that carries the history and stores no fence. The peers call the node's registered address, so they could raise the alarm. That changes the protocol, since a requester takes a reply without its fence as proof of a stale disk.

**Tests.** `TestDivergedNodeStopsAfterAllPeersMoved` is the expected failure, and also asserts that the node accepts no read. `TestDivergedNodeStopsOnceMovedPeersPassItsIndex` passes.
