# An image from before a growth led a second cluster

**Found** in the review of the known limits of 0.4.0 (K2), which had documented it and deleted its expected failure. The triage (a model) wrote the prototype.

**Symptom.** A cluster grew from one node under 0.3. A disk image of its first node from before that started during a partition, and
kept acknowledging writes after the partition had ended.

**Cause.** An only voter asks its configured peers once, at its start. It is then its own reachable leader, which ended the discovery.

**Fix.** An only voter keeps asking the addresses of `peer.members`. It learns the later membership, discards its disk and rejoins.

**Cost.** One dial of each configured peer in 300 ms, on a one-node cluster that lists any.

**Second fix.** The image still acknowledged writes while it was cut off. But a cluster can no longer grow from one voter, so an only voter whose `peer.members` names a non-member is such an image, or has an outdated list.
It now does not start Raft, and its alarm names both remedies. The cost is an upgrade step for a one-node cluster that lists other nodes.

**What remains, and cannot be fixed.** An image that starts with its earlier configuration has the same disk, configuration and messages as a healthy one-node cluster, which must serve.
It cannot believe a caller either, since a copy of the cluster has the same keys. The manual keeps the advice to destroy such images.

**Tests.** `TestImageFromBeforeGrowthStopsWhenPartitionEnds` and `TestIsolatedImageFromBeforeGrowthAcknowledgesNothing` each failed without its fix.
`TestImageWithItsEarlierConfigurationAcknowledgesNothing` is an expected failure.
