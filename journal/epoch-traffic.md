# The cost of an epoch

An epoch sends each changed model to every node, and one partial sum for each seed from every ingress. With 200 groups that is
about 80 MB each way for each node, however few updates the epoch holds. At a 2 s interval that is a fifth of what a VM can move.

Two changes were made together, from this calculation, and were not measured apart:

- An owner advances 512 KiB of vectors at a time instead of 4 MiB, so that 6 MB are in flight to a node instead of 44.
- The interval stretches to five times the last epoch's duration, up to 6 s. A small cluster keeps its 2 s. At 6,000 check-ins
  a second, epochs took 1.2 s and the apply lag p99 was 7 s.

The stretch had a fault: once epochs took longer than 6 s the leader sealed at once, so a follower's flush, backup or rejoin never got its turn.
The leader now always leaves a gap. The remaining bursts were removed by pacing; see `scale.md`.

## 200 groups

A node's share of an epoch hardly depends on the node count, so three local nodes were profiled: 900 check-ins a second, 256 groups, the interval
at its maximum, old and new alternately. The figures are CPU seconds of all nodes in 24 s. The machine was shared, and the totals show only that.

| | Before | After |
|---|---|---|
| Competition | 5.2 / 4.9 / 5.1 | 4.4 / 3.9 / 3.8 |
| Partial sums, blobs and served bodies, without the network and the disk | 3.1 / 2.4 / 3.2 | 2.7 / 2.1 / 2.5 |
| Reads of client records (`client-table.md`) | 5.0 / 4.0 / 4.3 | 1.8 / 1.5 / 2.2 |
| Total | 78 / 54 / 60 | 70 / 60 / 77 |
| Acknowledgment p99, ms | 244 / 230 / 191 | 194 / 146 / 100 |
| Apply lag p99, s | 10.2 / 10.2 / 10.1 | 12.5 / 12.2 / 11.9 |

- The competition multiplies integers; see `vector-kernels.md`.
- Partial sums lost two of their four copies, and the interval stretches up to 8 s, which saves a quarter of the epochs' bytes. The second row has both changes.
- A chunk is 256 KiB, which is one model of 50,000 parameters. That halves an owner's burst to 2.4 MB on 12 nodes. Loopback cannot show its effect.

Encoding 200 models for download was a wrong suspect: it is 0.5% of a node's CPU. The main cost is the bytes, by calculation 8% of a node's traffic
at 7,000 check-ins a second. Two ways to cut them were rejected. Partial sums in 16 bits would round acknowledged updates. Sending blobs to a majority only
saves nothing, because every node serves every model.

## The memory of partial sums

A worker held a float32 model for every group of its slice. It now holds 64 MiB of them, for the groups that it meets first, which tend to be the busiest.
For the others it keeps the update indexes, and reads those payloads again when the owner asks. 200 groups of 50,000 parameters stay under the limit.
If the second read finds a payload gone, the worker drops the slice, because its tally would otherwise never let an operator discard that update.
The fault tests also passed once with a limit of 0.

| 1.4 million parameters, 256 groups, 40 check-ins a second, 8 s interval | Before | After |
|---|---|---|
| Highest peak memory of the three nodes, GB | 3.9 / 2.8 / 3.7 | 2.3 / 2.2 / 2.9 |
| Apply lag p99, s | 30 / 15 / 25 | 21 / 21 / 33 |

Both miss the 15 s at that size. The three nodes shared one busy disk, and the spread hides whether the second read lengthens an epoch.

## Pacing inside a message

Pacing whole chunks left bursts. With 1.4 million parameters an owner received 11 sums of 5.6 MB at once, and then sent 11 such blobs.
They shared the connections of the fragments, so a fragment or its acknowledgment could also wait behind a whole message.

### Method

Twelve nodes ran in network namespaces on five cores, with TLS, their data in memory, 32 initial seeds and the reviewer on. A userspace switch gave each node
one FIFO queue in each direction, each connection a rate limit, and a round trip of 3 ms. Rates below are before scaling. Every run was verified.
Old and new alternated, and differ only by the changes of this section and the next. **These are not figures of real machines.**

- *Large model:* the model, the rates and the code's byte limits were divided by 16, but a signature and a paced write only by 4.
  Links of 220 MB/s were far harsher than the VMs: the old code had a p99 of 688 ms at 100/s, against 244 there. Links of 400 MB/s, with 96 for a connection, gave 301 ms, and were used.
- *50,000 parameters:* true sizes, links of 220 MB/s and 60 for a connection. The cores were nearly saturated at 333/s, so the Go runtime's clock and the network were slowed by 4.
  The processors then appear 4 times faster, so these runs **understate** the tail from garbage collection, decoding and the reviewer.

### Change

- Partial sums, blobs and samples have their own connections. The sender writes such a message in pieces of 48 KiB, over a duration that the caller chooses.
  The duration travels in the upper 16 bits of the call ID, which a node of release 0.1.0 echoes unread.
- The leader derives the owners' window from the changed bytes, because a paced transfer no longer reveals how long it would take at full speed.
- A repeated attempt and the rebuild of a slice are paced too. The leader rebuilds no slice, and seeds are assigned to owners by size.
- The leader sent the result of every fold, although only the last one into each successor is published. It now drops the others.

These parts were not measured apart.

| | Before | After |
|---|---|---|
| 1.4 million parameters at 230/s: within 250 ms, % | 91.0 / 89.7 / 89.0 | 100 / 99.9 / 100 |
| Its p99, ms | 365 / 385 / 397 | 168 / 182 / 161 |
| Its apply lag p99, s | 13.1 / 12.4 / 12.9 | 12.9 / 13.0 / 13.0 |
| 50,000 parameters at 667/s: upload p50, ms | 16.1 / 15.7 / 15.9 | 16.5 / 16.6 / 16.6 |
| Its upload p99, ms | 30.2 / 30.8 / 32.8 | 21.5 / 22.3 / 22.0 |

So the epoch's transfers did cause the tail at 667/s: the upload's p90 rose from 16 to about 30 ms in every epoch, and now to about 20.
The cost is a later publication. At 667/s the apply lag p99 rose from 2.6 s to 3.8 s in one run without faults.
From 48 MiB of changed models an epoch takes the whole 6 s, however fast the links are.
Mixed with nodes of release 0.1.0, the large model had no failed attempt: 90 to 98% were on time in three runs with six old nodes and a new leader, and 82% in one with nine and an old leader.

### What failed

A worker sent a group's I8 bodies whenever they were smaller than their float32 sum. That is exact, and saved 4% of a node's bytes. But with links of 256 MB/s the p99 was
188 / 216 / 216 ms against 207 / 213 / 213. It was not kept, because it adds a second path by which an update is applied.

A bound on the bytes in flight was not built. It would tie an epoch's duration to the round trip time.

### What remains

The leader sends the blobs of all merges and retirements within 1 s. With 1.4 million parameters, several folds in one epoch saturate its link:
during the warm-up, the median rose to 200 ms for two seconds, and to over 500 ms with links of 256 MB/s.

A node that fails late in a long epoch leaves no time to pace the repeated attempt, and the epoch can pass the 8 s at which nodes shed load.
One run of the large model with a pause and a kill had 94% on time and 83 refusals, against 67% and 81 before.

## A follower that fails or resumes

The runs at 667/s went on to pause one follower for 4 s and to kill another. They exposed two faults.

- When a worker failed during step 7, every owner that still needed its sums failed too, and was passed over for 10 s. In one run a single owner then moved every model.
  The loss of a worker now clears the suspicion of owners.
- Raft repeats its probe of a lagging follower, with up to 1 MiB of entries, for each heartbeat response. Every read batch sends a heartbeat, and a resumed follower answers all that
  it has buffered. Encoding the copies stalled the leader for about 0.2 s of real time, and the follower served no read for about 1 s. The leader now takes one such response in a heartbeat interval.

| The 15 s with both faults | Before | After |
|---|---|---|
| Check-in p99, ms | 56 / 61 / 51 | 38 / 38 / 37 |
| Check-ins over 100 ms, % | 0.44 / 0.77 / 0.10 | 0.12 / 0.11 / 0.08 |
| Check-ins over 70 ms around the resumption | 56 / 86 / 28 | 5 / 0 / 1 |
| Failed epoch attempts | 0 / 0 / 0 | 2 / 2 / 2 |
| Apply lag p99 of the whole run, s | 2.6 / 2.6 / 2.6 | 5.6 / 5.6 / 5.5 |

With pacing alone, one run had a p99 of 49 ms, and 45 slow check-ins around the resumption. A longer epoch is more likely to be interrupted by a fault.
Most check-ins that remain slow went to the paused node in its first second, so the p99 of that one second can still be several hundred milliseconds.

## Five vectors for each release

The server optimizer made a release write four or five model-sized vectors. With 50 groups of 1.4 million parameters, a node would receive 1,400 MB of blobs
and 280 MB of partial sums in each epoch. A VM moves about 220 MB/s.

| Change | Bytes that a node receives in an epoch of 8 s at 667/s, computed |
|---|---|
| Before | 1,680 MB |
| Workers forward payloads that are smaller than their sum. Rejected above for I8, but a packed update is a thirtieth of a sum | 280 falls to 68 |
| Vectors that only the owner reads are stored as 5-of-12 fragments, and owners are sticky | 1,120 falls to 205. Whole copies on a majority would be 653 |
| An epoch releases 32 MiB of models, which is 6 of 50 | The 485 of releases falls to 58, and the unreleased sums add 45 |

Measured on 12 VMs, with four dummy vectors in place of the optimizer and I8 updates; 100 of those a second have the bytes of 667 packed ones. One run each.
The second and third changes are measured by themselves only in that forwarding gains little with I8. The last row ran on other VMs.

| Build | First minute, from 96 groups: on time; epoch | 50 groups at 100/s: on time; p99; bytes sent to peers |
|---|---|---|
| Before | 47% at 100/s, with 3,968 refusals; 15.7 s | Not reached |
| Fragments, forwarding and one limiter | 70% at 150/s; 8.8 s | 91.3%; 586 ms; 83 MB/s |
| **And the release budget** | 96% at 150/s; 7.5 s | 99.8%; 188 ms; 47 MB/s |

The budget has a cost that was **not measured**: such a group takes an eighth of the optimizer steps, each from eight times the updates.
It does not bind in the simulations, whose epochs last minutes of task time.

### One rate limiter

Durations used to travel from the driver through `catalog` and `blob` to `transport`. Now the transport has one token bucket for all background frames.
Its rate is the previous epoch's bytes over 3.5 s, at least 48 MiB/s, and it applies only while the node also replicates uploads.

The first version lifted the limit 6 s after the seal, and the rest of the epoch then left in one burst. The rows are single runs at 1,334/s with packed updates, on one set of VMs.

| Variant | On time | Apply lag p99 |
|---|---|---|
| Unlimited after 6 s; 2 chunks at a time | 83.5% | 16 s |
| The rate doubles every 2 s instead | 88.0%, in a run whose first 15 s were a backlog from its cold start | 20 s |
| And a lower rate, over 5.5 s | 97.7% | 19 s |
| And 1 chunk at a time; 4 chunks | 98.8%; 96.2% | 21 s; 16 s |
| **3 chunks, with their arithmetic on one core** | 98.0% | 18 s |

Only the first row differs by more than the noise.

The real optimizer decoded each delta twice, once into a model-sized scratch vector. That was 17.6% of a node, and at 1,334/s epochs grew to 16 s.
One pass takes 12.4%, and epochs 10 s.

### What remains

With 5 of 12 nodes down every fragment is a whole copy. Requiring `k + 5` storage nodes instead of `k + 6` would allow `k = 2` there and halve the bytes,
and every majority could still read the data. It was not built, because the data would then survive 5 lost disks instead of the promised 6.

## Pacing with nodes down

With 4 of 12 VMs down, at 667/s of 1.4 million parameters, the median latency rose from 170 to 450 ms for 3 s of every epoch. A temporary build changed the pacer every 50 s in one run.
The figure is the median of the seconds' p99, in two or four windows of 25 s.

| Bytes spread over; rate steady for; lowest rate | All up, ms | Epoch, s | 4 down, ms | Epoch, s |
|---|---|---|---|---|
| 3.5 s; 6 s; 48 MiB/s | 234, 210 | 7 | 532, 371 | 9 |
| 6 s; 8 s; 24 MiB/s | 217, 221 | 12 | 317, 379, 326, 344 | 12 |
| 9 s; 12 s; 16 MiB/s | 193, 201 | 17 | 293, 268 | 16 |

A healthy cluster gains little for twice the apply lag. So the first row is slowed by the number of voters over the number that are reachable.

The release budget also fell from 4 to 2 MiB for each second, which changes only epochs over 8 s: a long epoch had released more models, and so prolonged the next.
The two changes were not measured apart. With 5 down, the windows' figure went from 510 to 890 ms to 290 to 440, but packed decoding became faster in between, and the earlier figure includes evaluations.
