# An image from before a growth led a second cluster

**Found** in the review of the known limits of 0.4.0 (K2), which had documented it and deleted its expected failure. The triage (a model) wrote the prototype.

**Symptom.** A cluster grew from one node under 0.3. A disk image of its first node from before that started during a partition, and
kept acknowledging writes after the partition had ended.

**Cause.** An only voter asks its configured peers once, at its start. It is then its own reachable leader, which ended the discovery.

**Fix.** An only voter keeps asking the addresses of `peer.members`. It learns the later membership, discards its disk and rejoins.

**Cost.** One dial of each configured peer in 300 ms, on a one-node cluster that lists any.

**What remains.** While the image is cut off, or if it names no peer, nothing tells it from a one-node cluster. It cannot believe a
caller either, since a copy of the cluster has the same keys. The manual keeps the advice to destroy such images.

**Test.** `TestImageFromBeforeGrowthStopsWhenPartitionEnds`, which failed without the fix.
