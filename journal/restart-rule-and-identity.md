# The restart rule, and identity by dialing

## Problem

Release 0.3.1 could lose acknowledged updates in two ways, each with an expected-failure test. A node trusted its disk after 5 s
on the answers of a majority that included itself, so an older image and a stale node could elect each other. And a node without a leader
adopted the members in any incoming poll, so a drill's copy could make live nodes discard their ledgers. Around those two decisions had grown
the copying of log suffixes, the guards of a sole voter, two confirmations of callers, and 378 lines that parsed Pebble's private files.

## The restart rule

| Option | Result |
|---|---|
| Trust the disk after a grace period (0.3.1) | 2 of 3 restart. Loses entries: the model's trace has 6 steps |
| Wait for every peer | Safe, but one dead node of 12 blocks every restart |
| The other voters that answer intersect every majority | Chosen. Free for even counts; 3 nodes need all 3, and 5 need 4 |

The operator's way out is `--trust-disk`. Its value is the nonce of the disk's previous start, not its number, which an older image repeats.
A store that the same process reopens, as after a full disk, is trusted if its log is not shorter.

### The rule alone was not enough

A five-line prototype passed 60 random schedules, and the old model had only three nodes, where the rule means "all peers".
A second model, with up to five voters and one membership change, runs the real `restart.Check`. The rule as designed has four holes.
The first two were found by reasoning and confirmed by the model; the model found the other two.

| Hole | Trace | Fix |
|---|---|---|
| A forgotten acknowledgment completes a quorum later | 5 voters: the silent leader holds it, and a peer acknowledges after it has answered the poll | Votes and acknowledgments carry the sender's fences. A leader that learns of a restart steps down if it holds an uncommitted acknowledgment of that node |
| The silent leader has applied a change that the answering peers only logged | 4 to 3 voters | Answers list unapplied memberships, and the rule must hold in each |
| The leader commits a later entry in the previous membership | 3 to 4 voters: the restarted node consults only the new one | The leader appends nothing until it has applied the change |
| A removed node supplies the membership, but its log sets no floor | 5 to 4 voters | The floor is at least what any peer has applied |

With attached fences the second round of polls is unnecessary: each reply either precedes its sender's answer, or reveals the restart. The first model confirms that (2.0 million states).
The second searches 11.1 million states in ten scenarios. It has one leader, so forgotten votes with five voters are argued, not searched.
A new leader's empty entry can still follow an unapplied change; it carries no data, and neither model covers it.

Without the copying of suffixes, a restarted former leader that answers polls but reaches no majority blocks an election that needs a restarted node's vote.
That node cannot tell whether those entries were committed, and `TestEntriesOfRestartedLeaderSetFloor` runs both histories.

### Pebble's files

The plan was to delete the parsers and treat a silently shortened log as a rollback. That would have made a one-node cluster lose records silently,
and let two damaged nodes count each other. A counter of synced commits, copied without an fsync into a 16-byte file, detects every such loss without knowing
a format, including the missing log that the parsers could not see. Its cost is one `pwrite` for each fsync; it can lag after a power loss.

The first version discarded such a store. Then one bad last record and one dead node stopped five voters, and two bad records stopped four for good.
Now the disk only does not count until it has been admitted, after which it reports its floor in place of its log.

**Wrong: the counter does not replace the parser of the log's end.** An independent tester (a model) cut the power, flipped a bit in the last record of two nodes, and kept the intact
node down. The counters had reverted, so the others elected a leader without an acknowledged entry, in 120 of 120 runs; 0.3.1 waited. The adapted test had closed the stores first, which hid it.

| Option | Result |
|---|---|
| Sync the counter after each commit | Exact, but two fsyncs in series. The test of slow fsyncs then fails at its timeout |
| Sync it in parallel | Not tried: a torn last commit would look lost, so a bare majority would not restart after a power loss |
| Keep the check for a bad checksum at the end of the log (chosen) | No cost while running. `tail.go` is back, with its false alarm on a torn log of 0.3.0. The counter still replaces the marker and the count of later fsyncs |

## Identity

Each process presents a nonce, and an unknown one triggers a dial of the registered address. A plain nonce would be readable by anyone who can dial,
including a replaced machine with a valid certificate, so the accepting side shows only its hash, and each peer gets another nonce.
Refusing at the handshake removed the lists of open methods, the discovery lane, and the rule that a conflict from a non-member needs confirmation.
Unconfirmed callers get one read-only reply with the members. The cost: a node whose peers have all moved needs a current `peer.members`.

## Voting before the repair

A node with an empty disk waited for every task's epoch before it voted, a discard waited for dead voters, and their removal waited for the epoch.
It now votes once its log has caught up, and `member remove --lost` waits for no data, so `EndGeneration` is gone. The copying of a stalled task's payloads was to go too,
but without it the intact updates of that epoch lose a copy with each replaced disk. It stays, without the fence, and the node stays `repairing`.

## Timeouts

`peer.election_timeout` scales the transport's and Raft's timers. That alone did not fix slow fsyncs: at 1.2 s and 2.5 s the test failed on the coordinator's fixed 5 s.
The request, storage and link-probe timeouts now scale too. With round trips of 650 ms, a quarter of the failovers took over 60 s at 600 ms;
at 3.25 s, 1,000 took 6 s at the median and 45 s at most, in simulated time.

## Random schedules

All 500 schedules of `TestRandomFaults` passed. Of 500 whole-node schedules (`TestSchedule`, 180 s, 13,258 faults), 497 passed. Two failed only the check `communities`:
a small community lost its group ([below](#small-groups-after-a-loss-of-the-sample)); three reruns of one seed passed. The third hung: between `Open` and `Start`, Pebble repeated the compaction of a table
with a flipped bit, which stops a simulated clock. A store that fails before `Start` is now closed at once.

### Small groups after a loss of the sample

The two logs had no events, so seeds 2050 and 2124 ran again with the history saved. In all three new failures the reviewer had retired the community's group
for "too few distinct clients", with 3 in its sample. In one of them, ten clients had sent that group updates.

Crashes and replaced disks lose stored signatures, and a group then waits until the sample has three quarters of its confirmed clients. A group is often confirmed with 4,
and three quarters of that are 3. A test needs 4, so the test that became due always failed. The wait now lasts until 4 are accounted for.
That changes only a group with 4 or fewer confirmed clients, some of which the sample has lost or erased, so the workloads were not compared again.

The bug is not new: `TestSmallGroupIsNotRetiredWhileLostSampleRefills` fails on 0.3.1 too, and uses no registry, calibration, learner or disk limit.
The last column counts the schedules that retired, with 3 sampled clients and outside the first review's mass retirement, a group of which one community had at least 5 and 80% of the clients.

| Commit | Faults | Schedules | Failed | With such a retirement |
|---|---|---|---|---|
| 5e94a732 | All | 55 | 3 | 23 |
| 5e94a732 with the fix | All | 80 | 0 | 1 |
| 823a1fb (0.3.1) | All of its own, so a seed gives another schedule | 40 | 0 | 0 |
| 5e94a732 | `kill-leader`, `kill-minority`, `wipe`, `pause-leader`, `partition` | 30 | 0 | 5 |
| 823a1fb | The same five | 30 | 0 | 1 |

The one after the fix was mostly a part of the largest community, 5 of whose sampled clients had moved to other groups.
Whether the bug had become more frequent since 0.3.1 was not determined, and the 500 schedules were not repeated with the fix.

### The schedules of the release

At 697abe68, 499 of 500 schedules of `TestSchedule` passed (seeds from 5000, 180 s, 3 to 5 nodes). Earlier commits passed 291 of 291, and 29 of 29 of `TestPrivateSchedule`.

Seed 5005 failed only `communities`: the first review retired the initial seed of a community of 19 clients. Two disks were replaced and one wiped in its first 10 s.
That run kept no sample, and 54 reruns passed, so the cause is inferred from those. In 7 of 48, the review retired a seed to which 4 or 5 of that community's clients had reported.
In the four that were examined, its sample had 2 or 3 of them, and about 77% of the task's clients.

The wait above covers only a confirmed group. An initial seed has no stored count of clients, so nothing tells it from one that really has 3. Only replicating the sample would, and that was not attempted.

At 19ca1e53, 300 of 301 passed (seeds from 6000). Seed 6016 also failed only `communities`, and 8 reruns passed. A community of 19 clients lost its group in the first review's retirements,
or in one that followed the wipe of two of five disks by 1.4 s. Either way the seed had fewer than 4 sampled clients. Whether the sample had lost some, or the clients were spread over several seeds, is unknown.
