# A removed member's certificate could read and change all data (K45)

**Found by** the developers, who documented it with the feature.

**Cause.** A node served every caller with a certificate of the authority.

**Fix.** A node serves only the members of the newest membership that it knows. Four methods stay open, since a node needs them to join or to learn of its
removal, and they check the caller themselves: Raft ignores a message from outside the membership, and the leader rejects such a change.

**Cost.** One map look-up for each peer message. A node that lags refuses a new member until it has learned of it.

**What remains.** The certificate names a node ID and not a machine. That of a replaced machine, or of an ID that is added again, needed [another fix](replaced-machine-certificate.md).
A holder who forges a membership in a poll is believed by a node without a leader, as an absent node must learn of members that it has never seen; that
is a malicious node, and outside the fault model. Rotating the authority ends that. A blocked client's downloads and single tokens are as documented.

**Test.** `TestRemovedMemberCanNeitherReadNorChangeData`, which fails without the fix.
