# The target on real machines

**Questions that one machine cannot answer.** The target is 240 groups of 6.4 million parameters at 667 uploads a second, on 12 nodes.
Local runs of `scripts/measure-load` hold about a thirtieth of that: the full state needs about 150 GB of disk, and the load about 50 cores. So they leave open:

1. Does an aged task of that size fit on disks of 24 GB, and its caches in the memory setting?
2. Which resource binds first at that rate, with 12 nodes and with 8: the links, the processors or the disks?

The smallest cluster that answers them has the target's 12 nodes of 8 cores, and 6 load machines of 8 cores, whose links each carry a sixth of the 1.5 GB/s of the phones.
A third question was added while it ran, since the local machine was too busy for latencies: does [batching](flush-interval.md) keep the p99 of the brief's load?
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

## The brief's load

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

The cluster is the same: 12 nodes and 6 load machines.

# The third cluster

**Questions.**

6. Do 12 nodes hold the target for 20 minutes, through a backup, a destroyed zone and its rebuild, now that bases are stored?
7. Does the corrected [limit on invitations](congestion-limit.md) keep the p99 with 7 nodes?
8. Do 24 nodes carry 1.8 times the load?

It has 12 nodes, 8 load machines and one for the backup. The 24 nodes and further load machines are added only for the last question.
