# A restarted leader's compacted log blocked the election

**Found by** the developers, as the remainder of [an earlier fix](floor-of-partitioned-leader.md).

**Symptom.** Of five nodes one was down, and the restarted former leader reached only a restarted node that was far behind. The connected majority had no leader until the network healed.

**Cause.** The former leader's last entry set that node's floor. The node could not copy the compacted entries before it, and the other two lacked only that entry but could not reach its holder.

**Fix.** A node that is behind its floor and sees no leader 10 s after its start fetches the entries that another voter lacks, and passes them on. That voter appends them if it has no leader,
they continue its log, and its term is not earlier than theirs. It acknowledges nothing, and can then be elected. The floor is never lowered. In `models/recovery` any follower can now take the step.

**Cost.** One more peer method. While the election is blocked, each poll makes up to one call for each voter.

**What remains.** The election waits if no connected voter's log can be extended: all are behind the compaction or diverge, or the entries exceed 16 MiB or change the membership.
Only the holder may then have acknowledged entries. A node of 0.3.0 neither gives nor takes entries.

**Tests.** `TestRestartedLeaderWithCompactedLogDoesNotBlockElection` fails without the fix. `TestRelayedSuffixNeedsMatchingLogAndTermAndNoLeader` covers the refusals.
`TestCommittedEntriesOfPartitionedLeaderSetFloor` required that no leader is elected, but its history now elects one with every acknowledged key. That history is unchanged in
`TestRolledBackNodeRelaysCommittedEntriesOfPartitionedLeader`. The former test keeps its assertions, with every connected voter behind the compaction.
Expected failure: `TestUncommittedMembershipChangeOfRestartedLeaderDoesNotBlockElection`.

**On processes.** With a membership change that kept the restarted node from copying, none of 3 elections succeeded within 25 s before the fix. After it all 5 took 11 s, and all 870 receipts were kept.
