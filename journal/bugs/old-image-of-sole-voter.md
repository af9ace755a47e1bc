# An image from before the cluster grew led a second cluster

Found by an independent tester (a model). Node 1 started on an image from when it was the only member, elected itself beside the real
leader, and acknowledged an update that the cluster never had.

## Cause

A start polled only the stored members. With none, the poll was complete at once.

## Fix

A starting sole voter also polls the configured peers, and listens for 1 s, since the image may include the old configuration file. Its disk is
contradicted by a voter with a later membership, in a poll or a reply, and by a heartbeat of an unknown leader. An intact disk cannot meet either,
because a later membership needs its acknowledgment. If the log holds an unapplied change, the floor applies instead, and now also to a node's vote
for itself.

Each start of a one-node cluster takes 1 s longer, or 5 s if a configured peer is silent. A node that starts on such an image while it is cut off
cannot be told from a one-node cluster, and serves until the first contact. It then stops and keeps its store.

## Tests

Failing without the fix: `TestImageFromBeforeGrowthLeadsNoSecondCluster`, `TestSecondClusterStopsWhenPartitionEnds`.
