# A partitioned leader's uncommitted entries blocked the election

Found by an independent tester (a model). Of five nodes one was down, and the leader lost its links to two. The last restarted and reached
all three. The connected majority had no leader for 45 s.

## Cause

The restarted node took its floor from the former leader's log, whose last entries no electable node had.

## Fix

A former leader reports its commit index at the end of its leadership, and the floor leaves out later entries of that term. If a later leader
committed them, a majority holds an entry of the later term, which sets a higher floor. Lowering the floor whenever its reporter lacks a quorum, as
suggested, would lose entries after a rollback although that peer answered; `TestCommittedEntriesOfPartitionedLeaderSetFloor` covers that history.

The commit index is not synced, so a leader that has crashed cannot report it, and its entries may be committed. The floor must then stay. Instead, the starting node
copies the entries up to the floor from their holder, and can be elected itself. The copy only extends its log and acknowledges nothing; `models/recovery` has it as a step.
With up to three voters no copy is made, since the node's vote elects the holder.

If the starting node cannot copy the entries, it [relays them](compacted-log-blocks-election.md).

## Cost

One more peer method. A start without a leader makes one more call, of at most 2.5 s, in each poll of the second round, and one more fsync.

## Tests

Failing without the fixes: `TestUncommittedEntriesOfPartitionedLeaderDoNotBlockElection`, `TestUncommittedEntriesOfRestartedLeaderDoNotBlockElection`,
`TestRolledBackNodeCopiesCommittedEntriesOfRestartedLeader`.

`TestCommittedEntriesOfPartitionedLeaderSetFloor` required that no leader is elected, but its history now elects one with every acknowledged key. That history is unchanged in
`TestRolledBackNodeCopiesCommittedEntriesOfPartitionedLeader`. The former test keeps its assertions, with a compacted log that prevents the copy.
