# A change of the voters during an outage left updates without redundancy

**Found by** the independent tester `backlog` (a model). Release 0.4.0 has it too.

**How it showed.** One of four nodes is paused throughout `acfl member remove 3`. Node 2 then returns with an empty disk, and a discard drops 116 of 409 acknowledged updates.

**Cause.** While a quarter of an even number of voters is unreachable, a write waives its margin: two data shards on three of four nodes. A change uses up that margin.
The preparation covered only the data from before it, so the writes of its own duration entered the new membership one holder short. That held for blobs, and for an added voter, too.

**Invariant.** At every moment, every acknowledged update and published blob survives the loss of any minority of the voters of that moment.

**Fix.** The leader announces a change of an even number of voters before it prepares it. The announcement is a flag in the Raft membership, which the ledger mirrors:

| Data | Why it has the margin at the change |
|---|---|
| Written after the announcement | No write waives the margin while the flag is set |
| An upload, a creation or a restore in flight | The announcement starts a membership generation, which fences it |
| The blobs of the sealed epoch | The preparation waits for its publication, and then repairs the blobs |
| Earlier | The inventory and the flush, as before |

A change is proposed only on the membership in which its preparation began, so ending an announcement can never be unsafe. A leader ends one that it has not prepared for 20 s.
The refusals come before the announcement, so a node that keeps asking for its promotion does not keep the larger code on disks that cannot carry it.

**Cost.** During the preparation with a quarter of the voters down, each write has one data shard fewer: 4 copies instead of 2.7 with 8 of 12 nodes.
A restore that is running fails at the announcement, where it used to fail at the change. The preparation waits for one epoch more, and takes one inventory less.
The fix needs format 6, so it does not apply while a member runs 0.4.0.

**Rejected.**

- A second inventory before the change, which had landed: the writes after it have the same fault. It is removed.
- Never waiving the margin: a lost zone would cost half as many bytes again, when the cluster has the fewest nodes.
- A ledger command as the flag: a Raft configuration change cannot be conditional on it, so safety would depend on who clears it.
- Reading from the removed voter until the repair ends: the operator may stop that node, and it does nothing for an addition.

**Tests.** `TestAnyMinorityCanBeLostAtTheMomentOfVoterChange`, of whose six cases the five with an even number of voters fail without the announcement. The tester's script, with a pause that outlasts the change, showed the bug before and passed three times after.
`TestRemovalAlsoPublishesUpdatesOfAnOutageThatEndsDuringItsFlush` is deleted. It required the second inventory to publish an update that now has its margin instead. The new test's case with `healDelay` is that outage, and loses the disks.
