# A node with only outdated addresses did not rejoin with TLS

**Found by** an independent tester (a model). It was a regression of [the refusal of unconfirmed control connections](undialable-peer-counts-node-as-reachable.md).

**Symptom.** After all other members had changed their addresses, a node restarted on an earlier disk image, or on an empty disk with its former `peer.members`. It stayed unavailable.

**Cause.** It could not confirm any caller's certificate, so it was unreachable for the leader. The leader's poll carries the addresses, but went only to reachable followers and to peers that had never answered.

**Fix.** The leader also polls its unreachable peers.

**Test.** `TestNodeWithOnlyOutdatedAddressesRejoinsWithTLS` fails without the fix. Both of the finder's cases and the control rejoin within 4 s, in one run each.

**Cost.** With TLS, the leader dials a peer that is down once more in each election timeout.
