# A partitioned leader's uncommitted entries blocked the election

Found by the independent tester `known` (a model). Of five nodes one was down, and the leader lost its links to two. The last restarted and reached
all three. The connected majority had no leader for 45 s (N3.8).

## Cause

The restarted node took its floor from the former leader's log, whose last entries no electable node had.

## Fix

A former leader reports its commit index at the end of its leadership, and the floor leaves out later entries of that term. If a later leader
committed them, a majority holds an entry of the later term, which sets a higher floor. Lowering the floor whenever its reporter lacks a quorum, as
suggested, would lose entries after a rollback although that peer answered; `TestCommittedEntriesOfPartitionedLeaderSetFloor` covers that history.

The fix is partial. The commit index is not synced, so a leader that has crashed cannot report it. Its entries may then be committed, and the election
still waits until their holder is silent or reaches a majority.

## Tests

Failing without the fix: `TestUncommittedEntriesOfPartitionedLeaderDoNotBlockElection`.
