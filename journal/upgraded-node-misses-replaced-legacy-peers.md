# An upgraded node did not find its replaced peers of release 0.3.0

**Found by** an independent tester (a model). A node of 0.3.0 does not rejoin either.

**Symptom.** A node was down while `acfl member replace` moved every peer to a new address. Upgraded, and with a current `peer.members`, it did not become ready until the peers were upgraded too.

**Cause.** A stored address overrides the configured one of the same node ID, and [the polls that carry the members](node-with-outdated-addresses-is-not-polled.md) do not exist in 0.3.0.

**Fix.** While the first round of polls is incomplete, the node also polls each differing configured address, every 5 s and on a separate connection. It takes only a newer membership from the reply.
On five processes it was ready after 5.4 to 5.8 s in 3 of 3 runs, with and without TLS.

**Rejected without an implementation.** Preferring the configured address: an outdated file names the replaced machine, whose certificate would then be confirmed and whose answer would count.

**Cost.** One connection every 5 s for each such address, only while the node waits.

**What remains.** With an outdated `peer.members` too, nothing tells the node an address. It rejoins once the file is updated, as the procedure requires, or the peers are upgraded.

**Test.** `TestStartingNodeTakesOnlyNewerMembershipFromConfiguredAddress` fails without the fix.
