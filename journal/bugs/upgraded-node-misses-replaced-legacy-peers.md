# An upgraded node did not find its replaced peers of release 0.3.0

**Found by** an independent tester (a model). A node of 0.3.0 does not rejoin either.

**Symptom.** A node was down while `acfl member replace` moved every peer to a new address. Upgraded, and with a current `peer.members`, it did not become ready until the peers were upgraded too.

**Cause.** A stored address overrides the configured one of the same node ID, and [the polls that carry the members](node-with-outdated-addresses-is-not-polled.md) do not exist in 0.3.0.

**Undone attempt.** While its first round of polls was incomplete, the node also polled each differing configured address, and took a newer membership from the reply. On five processes it was ready within 6 s in 3 of 3 runs.
An independent tester (a model) then pointed `peer.members` at a copy of the cluster that had run on its own. The node adopted the copy's membership and discarded its intact ledger in 5 of 5 runs, against 0 of 2 before. That is worse than a node that waits, so the change is reverted.

**Rejected without an implementation.** Preferring the configured address: an outdated file names the replaced machine, whose certificate would then be confirmed and whose answer would count.

**Open.** The node rejoins once a peer is upgraded. `TestStartingNodeFindsReplacedLegacyPeers` is the expected failure.
