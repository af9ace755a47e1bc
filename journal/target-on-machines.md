# The target on real machines

**Questions that one machine cannot answer.** The target is 240 groups of 6.4 million parameters at 667 uploads a second, on 12 nodes.
Local runs of `scripts/measure-load` hold about a thirtieth of that: the full state needs about 150 GB of disk, and the load about 50 cores. So they leave open:

1. Does an aged task of that size fit on disks of 24 GB, and its caches in the memory setting?
2. Which resource binds first at that rate, with 12 nodes and with 8: the links, the processors or the disks?

The smallest cluster that answers them has the target's 12 nodes of 8 cores, and 6 load machines of 8 cores, whose links each carry a sixth of the 1.5 GB/s of the phones.
A third question was added while it ran, since the local machine was too busy for latencies: does [batching](flush-interval.md) keep the p99 of the load of 0.3.1?
[docs/performance.md](../docs/performance.md) has the method. The cluster was held for an hour.

## The target

| Run | Commit | Nodes up | Uploads a second | Median second's p99, s | Epoch, s |
|---|---|---|---|---|---|
| 1 | `7fef02b8` | 12 | 669 | 1.4 over the whole run | 9 |
| 2 | `7fef02b8` | 12, for 26 s | 666 | 2.3 | |
| | | 8 | 633 | 5.5 | 20 |
| | | 7 | 484, with some seconds at 0 | 43 | over 20 |
| | | 8, then 12 of which 4 are empty | 469, then 632 | 19, then 24 | |
| 3 | `41f560b1`, 30 s after a restart of all nodes | 12, for 56 s | 640 | **9** | |
| | | 8 | 558, then 654 | 14, then 9.5 | 15 |
| | | 7 | 501 | 18 | |

All three were verified: 741,425 acknowledged updates were applied. In runs 2 and 3 the generator gave up on 53,423 and 25,754 arrivals.

- **The links bind with 8 nodes**: 270 to 340 MB/s of about 390, at 5 of 8 cores. In all, MB/s: downloads 1,110, fragments 870, sums 170, payloads fetched again 120, blobs 150.
- **Epochs fall behind there.** One of 24 groups summed for 3 to 4 s, and then waited 11 s for transfers. The held updates outgrew the ingress caches, so their fragments were fetched again, which loads the links further.
- Link probes ran during every long epoch, took 40 to 50 MB/s, and twice excluded a busy node. `29cbec60` ended that, and shortened an epoch from 20 to 15 s together with parallel sums.
- Twice the pacer's headroom was in run 3 as well. It showed no gain of its own, and was reverted.
- **Run 3 was slow before any fault, and the cause is unknown.** Its caches were cold, and four VMs lost 0.7 to 1.9 cores each. A regression between the commits is not excluded.
- The rebuild waited 88 s for the ledger's snapshot. The blobs then took under 4 minutes.

**The task was aged less than intended**, which showed only in the share of phones with a base. With 20 million known clients few of the aging's clients were sampled, and an epoch decides only some trials.
So 86 of 240 groups never named a base, and none more than three. That understates the disk, and overstates the downloads. The first fix, to search for sampled clients, raised the distinct bases of a local task only from 3 to 4.
Checking in until no trial is open gives all 12. The runs were not repeated with it.

Not run: 20 minutes, a backup, 24 nodes, a cache in front, and a load that obeys deferrals.

## The load of 0.3.1

Each row is a new cluster on the same VMs, measured for 35 to 40 s.

| Longest flush interval | Pacer's headroom, MiB/s | p50, ms | p99, ms | CPU, ms a check-in |
|---|---|---|---|---|
| 0.3.1, twice | | 94 / 101 | 178 / 258 | 25.4 / 24.1 |
| 40 ms, alternately with 0.3.1 | 96 | 178 / 177 | 469 / 1,106 | 14.4 / 14.0 |
| **20 ms** | 48 | 133 | 311 | 15.7 |
| 10 ms | 48 | 124 | 406 | 16.8 |
| None | 48 | 106 | 252 | 19.7 |

The p99 varies twofold between runs, and the median does not. No row has both a p99 under 250 ms and 0.45 of the CPU time.
20 ms keeps three quarters of the saving of 40 ms for under two fifths of its added median. To get another row, change `maxFlushInterval` in `internal/cluster/transport/flush.go`.
The guess that batching explains the whole tail was wrong: without it the p99 of a download was still 182 ms, against 90 to 159.
Untried: reads that skip the flush, and an interval that follows the processors' load.

# The second cluster

**Questions.** The runs above left these open, and none fits on one machine:

3. With a task that is aged in full, do the downloads fall enough for 8 nodes to carry the load? Does its history fit on the disks?
4. Was run 3 slow because of a regression?
5. Does deferral keep the latency with 7 nodes, when the load obeys it?

The cluster is the same: 12 nodes and 6 load machines. All 240 groups had 12 distinct bases.

| Commit | Nodes up | Load | Uploads a second | p99, s | Refusals | Sent, MB/s a node |
|---|---|---|---|---|---|---|
| `73fa097d` | 12, for 210 s | 667 | 666 | 1.6 | 0 | 150 to 240 |
| | 8, for 200 s | 667 | 664 | 2.2 | 5,250 | 260 to 410 |
| | 7, for 155 s | 725 asks, obeying deferrals | 514 | 8.8 | 37,610 | 270 to 370 |

- **No regression** explains run 3: this commit contains it. The stall after a restart was not reproduced. [Stored bases](stored-bases.md) remove its likely cause.
- My guess that complete aging would halve the downloads was wrong. A difference from a day-old base is 1.2 MB, and the earlier 0.66 came from the few groups that had moved least.
- With 8 nodes, nearly all refusals came in the last 30 s, while three VMs lost 3 cores each to other tenants.
- The run with 7 nodes was not verified: the benchmark took a refused download for a redirect. Acknowledged equalled applied. It led to the [limit on invitations](congestion-limit.md).
- Spikes of the p99 to 9 s at a steady median were one starved load machine. Compare the shards' reports before suspecting the nodes.
- An idle cluster's backup ran at 125 MB/s in 80 MB of memory, until it had filled its destination of 24 GB.

# The third cluster

**Questions.**

6. Do 12 nodes hold the target for 20 minutes, through a backup, a destroyed zone and its rebuild, now that bases are stored?
7. Does the corrected [limit on invitations](congestion-limit.md) keep the p99 with 7 nodes?
8. Do 24 nodes carry 1.8 times the load?

It has 12 nodes, 8 load machines and one for the backup. The 24 nodes and further load machines are added only for the last question.

## Twelve nodes for 25 minutes, at `609dede8`

All 973,404 acknowledged updates were applied. Two of the 8 load machines lost 2 to 3 cores to other tenants, so the p99 is given with and without them.

| Seconds | Case | Uploads a second | Median second's p99, s | Without those two | Refusals |
|---|---|---|---|---|---|
| 30 to 200 | All up | 663 | 9.6 | 0.6 | 0 |
| 200 to 550 | A backup | 668 | 2.6 | 0.6 | 220 |
| 555 to 800 | A zone is destroyed | 670 | 4.4 | 2.0 | 55,837 |
| 900 to 1,400 | It is rebuilt | **608** | **15** | **12** | 566,683 |

Stored bases cut `encode_body` from 211 to 41 MB/s, and the whole bases from 6% to 0.04%. Three of the four nodes were rebuilt after 13 minutes, and the last after 15, of which 3 had no load.

**The backup failed**, when its node was destroyed. It had reached only about 30 MB/s, since it read four chunks and then wrote them. It now reads 16 ahead.

**The rebuild's flush starved the largest groups.** A node that rejoins asks for a flush, which makes all 240 groups urgent, in the order of their wait. For ten epochs the largest groups got no step, and 75,000 updates were held instead of 27,000.
The epochs that then took them lasted over 20 s, and the limit on uploads fell to 263 a second. A flush and a lack of space now take turns: in `schedule_test.go` the peak falls from 51,022 to 30,326, and the flush takes 140 s instead of 110.

## The same cluster for 22 minutes, at `4fd4acaf`

It had both fixes, and 6 load machines without the starved two. The load began a minute after a restart of all nodes. All 828,646 acknowledged updates were applied.

| Seconds | Case | Uploads a second | Median second's p99, s | Refusals |
|---|---|---|---|---|
| 30 to 210 | A backup's epochs | **589** | **9.7** | 164,107 |
| 210 to 410 | It streams | 665 | 1.1 | 642 |
| 412 to 590 | A zone is destroyed as well | **537** | **27** | 268,707 |
| 590 to 1,080 | It is rebuilt, and the backup ends | 637 | 1.9 | 288,536 |
| 1,080 to 1,320 | The rebuild alone | 669 | 0.7 | 1,143 |

The backup had 39 GB and took 17 minutes, so 16 reads gave no clear gain under this load. The zone was rebuilt between 12 and 13 minutes after its start, of which the last had no load.
A backup's epochs take no later update, so 72,000 were held after ten of them. Its retained models then left the disks at 21.7 of 24 GB.
The faults overlapped differently in the two runs, so they do not show the gain of the turns by itself.

## Seven nodes with deferrals, at `4fd4acaf`

With 725 asks a second, 357 were acknowledged at a p99 of 2.5 s, with 115 refusals in 165 s. Before the limit on invitations it was 514 at 8.8 s, with 37,610.
The rate held near 480 until a stall of unknown cause, fell to about 90 for 15 s, and needed 45 s to return to 400. So the limit still gives up throughput after a stall.

## 24 nodes at 1,200 a second, at `609dede8`

| Nodes up | Uploads a second | p99, s | Epoch, s | Sent, MB/s a node |
|---|---|---|---|---|
| 24, of which three lost over 4 cores to other tenants | 921 | 44 | 24 | 40 to 205 |
| The other 21 | 1,124 | 25 | 27 | 100 to 240 |

Both were verified, and both held 1,200 a second for their first 90 s. **The links were half idle. The limit is that an epoch waits for its slowest owner.**
Other VMs were starved in turn, and each one that fell behind cost an attempt. Once epochs exceed 20 s the cluster refuses uploads, and their retries come in waves. With more nodes, one is slow more often.
Link probes between all pairs also took 300 MB/s in the first run, and 78 in the second.

[The next runs](where-the-time-goes.md) found the barrier a smaller cause than this assumed. Untried then, in the order of their expected gain:

1. Publish the groups whose owners have finished, and hold the others' updates for the next epoch.
2. Bound an epoch's updates by holding the rest, and refuse uploads only for a lack of disk space.
3. Let a backup's epochs take later updates of the groups that it has already captured.
4. Probe only the links of suspected nodes.
