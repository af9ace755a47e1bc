# A node with entries that the cluster had lost kept serving

Found by an independent tester (a model). After an undetected rollback the former leader returned with applied index 523 against the
cluster's 50. It stayed ready, served version 110 against 23, and counted toward the quorum.

## Cause

The audit compared hashes only at the node's own applied index, which no peer had reached. Raft answers an append below the commit index with that
index, which the leader took as a match. A read waited only for an index.

## Fix

Polls and their replies carry the last applied entry's position and checksum, and appends and snapshots are compared with the applied log. The
checksum is needed because both histories can have the same term. Nodes in conflict drop each other's messages and raise an alarm. One in conflict
with a majority stops, and keeps its store as `diverged`, with an alarm until an operator removes it. A read also waits for an applied entry of the
answering leader's term.

Only applied entries and a current leader's are compared, since a correct follower can hold a conflicting uncommitted entry. Stopping on the word of
any one leader was rejected: a paused former leader could then make the majority discard its stores. If the majority has compacted its log past the
node's last entry, a snapshot replaces the store without an alarm.

## Tests

Failing without the fix: `TestNodeWithLostEntriesStopsAndKeepsItsStore`, `TestConflictingEntriesOfOneTermAreDetected`.
