# A lost zone on twelve machines

**Questions that one machine cannot answer.** The target needs about 50 cores and 150 GB, and [the local runs](zone-loss.md) have no disks, no delay between zones, and neither compress nor pace.

1. With a zone down at full size, what binds: the links, the processors, the disks or the waits between the phases?
2. Does the final design hold the target with a zone down, with two slow nodes, and with 1,500 uploads offered, and how does it compare with 0.4.0?
3. Can a live node be removed under that load, and does a later failover leave the uploads running?

The smallest cluster for them has the target's 12 nodes of 8 cores, and 7 load machines.

**Result.** The collapse is gone, and the target is missed. With a zone down it held only while other tenants took under one core of each node. The links bind.

## Method

The load is `acfl bench --keyboard` without `--populate`, which ignores deferrals and abandons a check-in that has no model after 10 s. So a p99 of 11 s means an overloaded cluster, and the abandoned count too.
The zones are 10 ms apart, and a disk has 24 GB free, where `acfl plan` asks for 25.1. `scripts/control-machine` runs a machine's part. Acknowledged equalled applied in every run.

**Other tenants took 0 to 4.8 of a machine's 8 cores, and that changed from minute to minute.** It explains more than any change does. Load machines lost up to 4.5, which alone raised their p99 from 3 to 15 s.
The traffic crosses a tunnel whose one thread runs on those cores. With `iperf3` between all pairs of the eight nodes, that thread was 82 to 97% busy, and a node sent 228 to 378 MB/s, 330 on average, and received as much.

## Where the time goes

A zone is down, and no node is confined. These are seconds 40 to 180 of one run of 240, in which other tenants took 0.1 to 0.8 cores. The build had the prefetch, the probe's change and the round budget.
In the first 40 s, with cold caches, it had 538 a second at a p99 of 9 s. In the last 60 s three nodes lost 1.2 to 2.2 cores, and it had 651 at 7.5 s.

| What | Measured | Limit | Half done, 90%, last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| The rate | 677 a second, as offered | 790 (1) | | Links 86% busy, disks 40%. Of 8 cores the node took 3.2, the kernel and the tunnel 1.6, other tenants 0.5 | |
| A check-in | p50 0.75 s, p99 2.8 | 0.064 s | | On the node: the check-in 0.09 s, the download 0.06 and the upload 0.28. The rest was not traced | Not traced. There were 25 refusals a second |
| An epoch | 10.3 s | 6.9 s (2) | | | |
| 1. Workers sum | 1.5 s | | 1.2, 1.4, 1.5 s | Computing | No node stood out |
| 2. Owners step | 8.4 s | | 6.0, 7.0, 8.4 s | Of a step's 5.2 s: waiting for sums 50%, computing and reading 19%, waiting for writes 31% | One node with more stolen time, in 5 of 13 |
| 3. The leader publishes | 0.4 s | | | | |

1. An upload takes 6.7 MB of the 660 MB/s that each node sends and receives together. The phone's bytes are 1.9 of them, and the fragments of P1 2.7. With only those the limit would be 1,140.
2. A node sent 743 MB for an epoch, and the phones, the fragments and the encodings left it 108 MB/s. In MB/s of all nodes: models fetched 200, blobs written 193, sums 150, rebuilds 34.

## Each change

Each is one comparison on a task that the new version had aged, with a zone down. The stolen time differs between its sides.

| Change | Without | With | Kept |
|---|---|---|---|
| An owner fetches a step's models while the epoch is summed | A step computed and read for 4.6 to 5.8 s, and an epoch took 27 to 32 s | 1.6 to 2.4 s, and 14 to 21 s | Yes |
| A link that carries 6 MiB/s is not probed | Four of the eight nodes were excluded, and two for two epochs | One node for 10 s, just after a restart | Yes |
| The pacer's headroom is 150 or 1,000 MiB/s instead of 48 | Steps of 10.2 s | 11.5 and 11.1 s, with more stolen time | No |
| A slow storage node is waited for 2 s before a new encoding | 636, 684, 637 and 620 a second, in windows of 20 s | 440 (cold), 697, 681 and 682 | No: within the noise, and it delays the reaction to a slow disk |
| The same, and an upload counts a third as much toward the requests in progress | | 720, 649, 671 and 652 | No |

**Wrong guesses.** At a sixteenth of the bytes the prefetch had gained nothing. I also took the pacer for the restraint, since the links seemed half idle: their 390 MB/s had been measured without stolen time.

## Against 0.4.0

Each run starts from the same task, which 0.4.0 had aged, and whose downloads are 1.5 MB instead of 1.1. After 30 s a zone is killed, and two nodes are confined to 3 and 4 cores. The rows cover the next 200 s, in their order.

| Build | Uploads/s | Worst 10 s | p50, s | p99, s | Abandoned/s | Stolen cores: mean, worst node |
|---|---|---|---|---|---|---|
| `b99ea91f` | 360 | 0 | 9.8 | 58 | 265 | 1.4, 3.0 |
| `3c6a14b0` | 514 | 413 | 3.8 | 12 | 148 | 1.2, 2.4 |
| `b99ea91f` | **596** | 465 | 2.5 | 16 | 54 | 1.0, 2.0 |
| `0a57dc5b` | 490 | 318 | 3.6 | 11 | 167 | 1.1, 3.3 |
| `b99ea91f` | 412 | 150 | 5.8 | 58 | 212 | 1.2, 3.3 |
| `0a57dc5b` | 530 | 192 | 2.9 | 11 | 128 | 1.0, 2.8 |

The best run is one of 0.4.0, which had the least stolen time on its worst node. So the new version is better on starved machines, and a loss on healthy ones is not excluded.

## The goals

| Goal | Measured | |
|---|---|---|
| A zone down for ten minutes: 667 a second at a p99 under 5 s | Only the 240 s above, and an earlier 480 s with up to 4.3 stolen cores: about 500 a second | Missed |
| With two confined nodes, 600 in every minute | `3c6a14b0` for ten minutes: 419 to 591, without a downward trend | Missed |
| 2 GB of each disk stay free | 2.9 GB in that run | Met |
| The same with `--paced`: a p99 under 5 s | `0a57dc5b` for 230 s instead of ten minutes: 1.6 s. But it was invited to only 310 a second at first, and 474 at the end | Met, at two thirds of the rate |
| With 1,500 offered, 90% of the best sustained rate | `0a57dc5b`, all up, for 200 s: 959 while cold, then 1,264, 1,210 and 1,150. The backlog was still growing, at 104,000, and the best sustained rate was not measured | Not established |
| A p99 under 2 s within a minute of the fault's end | 11 s in both minutes, at 613 and 532 a second, while the zone caught up and five nodes lost 1.8 to 3.7 cores | Missed |
| A live node is removed under load, and a failover follows | The node left the voters within seconds. The leader was killed 228 s into the repair, and no 10 s had under 588 uploads a second. The command succeeded after 397 s, once the load had ended | Met |

24 nodes were not tried, since the first goals do not hold. The machines were held for 144 minutes, which is 365 core-hours.

## What stands in the way

1. **The links.** With a zone down the target takes 86% of them, and every upload needs a fragment on each of the eight nodes. So the rate follows the slowest link, and a node that loses three cores loses over a third of that.
   The epochs' bytes are a quarter of the total. Groups that step by themselves would save none, and an epoch is within 1.5 times its limit, so they were not built. A cache in front would save a sixth.
2. **A slow node keeps its share of the groups.** In the first half of the long run it was the last owner in 7 of 10 epochs, by up to 12 s.
3. **One failed call of a partial sum fails the attempt.** On saturated links a connection is silent for a second now and then, and is replaced. That cost four attempts in the runs of `0a57dc5b`. The owner should repeat the call.
4. **Beyond the capacity, a fleet that ignores deferrals causes about 2,000 refusals a second**, each with a handshake.
