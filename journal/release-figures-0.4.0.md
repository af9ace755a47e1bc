# The local figures of 0.4.0

Commit `697abe68` against 0.3.1 (`823a1fb`) and [the baseline](baseline.md) (`f46bf859`). Cells have every run, in order. Every run was verified by its own generator.

## CPU time against 0.3.1

Twelve nodes with TLS and the generator of 0.3.1 shared a VM of 32 EPYC cores that ran nothing else. The two commits alternated, each run on a new cluster.
CPU time is that of all nodes for one check-in, between two publications. Latencies include the download, and cover the whole load after its warm-up.

| Case | Parameters | Groups | Check-ins a second | Connections | Window, s |
|---|---|---|---|---|---|
| Small | 50,000 | 50 | 2,000 | Pooled | 28 to 32 |
| Medium | 1.4 million | 50 | 330 | New | 45 to 59 |
| Large | 8 million | 6 | 60 | New | 90 to 98 |

| Case | 0.3.1, CPU ms | 0.4.0 | Ratio of the medians | Ratio of each pair | Aim |
|---|---|---|---|---|---|
| Small | 5.98 / 5.76 / 6.05 | 4.10 / 3.45 / 3.49 | 0.58 | 0.69 / 0.60 / 0.58 | 0.45, **missed** |
| Medium | 31.4 / 29.2 / 30.1 | 12.3 / 12.4 / 12.4 | 0.41 | 0.39 / 0.43 / 0.41 | 0.45, met |
| Large | 171 / 141 / 155 | 46.4 / 47.6 / 47.2 | 0.31 | 0.27 / 0.34 / 0.31 | 0.33, met by the median and two pairs |

| Case | p50 of 0.3.1, ms | 0.4.0 | p99 of 0.3.1, ms | 0.4.0 |
|---|---|---|---|---|
| Small | 53 / 27 / 28 | 82 / 73 / 74 | 397 / 251 / 340 | 395 / 233 / 204 |
| Medium | 362 / 25 / 26 | 69 / 69 / 70 | 1,942 / 561 / 561 | 106 / 106 / 113 |
| Large | 139 / 63 / 80 | 60 / 60 / 59 | 2,245 / 721 / 737 | 259 / 268 / 251 |

The ratios are those [measured before](flush-interval.md#one-wait-for-each-step), as is their cost: the median latency of small and medium is 2.7 times that of 0.3.1.

**The host took processor time from the first pair.** The VM's cores waited 1,899 s during 0.3.1's three cases and 349 s during 0.4.0's, and at most 21 s in the other runs.
0.3.1 then reached only 314 of 330 and 53 of 60 check-ins a second. Without that pair, the ratios of the means are 0.59, 0.42 and 0.32.

The generator drops an arrival while 400 check-ins are in flight in medium, or 48 in large. The latencies exclude those, and these counts include the warm-up. No upload was refused.

| Dropped arrivals | 0.3.1 | 0.4.0 |
|---|---|---|
| Small, of 104,000 | 0 / 0 / 0 | 0 / 0 / 0 |
| Medium, of 27,000 | 895 / 0 / 0 | 461 / 0 / 0 |
| Large, of 7,300 | 750 / 60 / 77 | 0 / 24 / 28 |

### Releases in the window

0.4.0 [holds updates](held-updates.md), so a short window could omit work. The groups were polled every 1.5 s for changes of their served models.

| Case | Changes, 0.3.1 | 0.4.0 | Most changes of one group, 0.3.1 | 0.4.0 | Epochs, 0.3.1 | 0.4.0 |
|---|---|---|---|---|---|---|
| Small | 77 / 69 / 70 | 142 / 148 / 148 | 4 / 3 / 3 | 5 / 5 / 5 | 4 / 4 / 4 | 13 / 15 / 15 |
| Medium | 20 / 37 / 38 | 33 / 31 / 35 | 2 / 3 / 2 | 3 / 4 / 3 | 5 / 7 / 7 | 11 / 13 / 12 |
| Large | 19 / 25 / 21 | 42 / 37 / 31 | 4 / 5 / 4 | 10 / 10 / 8 | 7 / 11 / 10 | 12 / 12 / 12 |

In large, five groups changed at least three times in each run of 0.4.0, and 5, 6 and 6 in 0.3.1. In medium, two windows of 0.3.1 did not cover three releases of any group.

### Other resources

Medians of the three runs, for all nodes together.

| 0.3.1, then 0.4.0 | Small | Medium | Large |
|---|---|---|---|
| Peer traffic, KB a check-in | 146, 171 | 953, 570 | 5,357, 2,790 |
| Disk writes, KB a check-in | 172, 164 | 1,278, 486 | 7,445, 1,922 |
| Download, KB a check-in | 64, 64 | 178, 429 | 3,835, 3,389 |
| Peak disk, GB | 6.9, 4.3 | 16.7, 7.4 | 22.1, 7.0 |
| Peak memory with the generator, GB | 11.0, 8.2 | 22.9, 17.8 | 30.4, 25.2 |
| Groups at the end | 49, 50 | 44, 60 | 6, 8 |

0.4.0 is worse in small's peer traffic and in medium's download. In medium and large it also ended with more groups than the load has. These causes were not examined.

## CPU time against the baseline

The same method on another such VM, with the baseline's generator for both commits: 667 check-ins a second of 50,000 parameters in float32, 50 groups, pooled connections, and windows of 28 to 32 s.
No arrival was dropped or refused.

| | Baseline | 0.4.0 | Ratio of the medians |
|---|---|---|---|
| CPU, ms a check-in | 14.9 / 13.6 / 13.5 | 7.91 / 8.50 / 7.35 | 0.58 |
| p50, ms | 51 / 239 / 514 | 69 / 77 / 68 | |
| p99, ms | 877 / 897 / 1,180 | 116 / 144 / 106 | |
| Peer traffic, KB a check-in | 1,719 / 1,766 / 1,759 | 588 / 584 / 583 | 0.33 |
| Disk writes, KB a check-in | 1,864 / 1,909 / 1,876 | 582 / 581 / 581 | 0.31 |
| The cores' wait for the host, s | 45 / 48 / 73 | 4 / 85 / 0 | |

**The baseline's latencies here are no measure of its code alone.** On 12 machines it had a p50 of 69 ms and a p99 of 169 at this rate.
Here its nodes wrote 1.25 GB/s to one disk, which is the probable cause.

## Slow nodes

Five nodes without TLS, with their data in memory, got 40 check-ins a second of 50,000 parameters. They ran on 8 cores of a shared machine at a load average of 48 to 77.
One cluster took the first three faults for 20 s each and another the last five for 25 s, 12 s apart. The figures are from each fault's last 10 s, which have about 400 check-ins.

| Fault | The leader changed | p50, ms | p99, ms | Seconds until each second's p99 stayed under 250 ms |
|---|---|---|---|---|
| 100 ms more on the leader's links | 3 of 3 | 5 / 4 / 5 | 28 / 26 / 32 | 3 / 4 / 3 |
| The same on a follower's | 0 | 5 / 5 / 5 | 26 / 13 / 8 | 3 / 3 / 3 |
| The leader's fsyncs take 100 ms | 3 of 3 | 5 / 5 / 5 | 9 / 10 / 10 | 1 / 3 / 2 |
| The leader shares one core with 8 busy loops | 3 of 3 | 11 / 5 / 5 | 90 / 76 / 76 | 0 / 0 / 0 |
| 3% of the leader's transfers stall for 200 ms | 3 of 3 | 5 / 5 / 5 | 27 / 25 / 12 | 3 / 4 / 4 |
| The same on a follower | 3 of 3 | 5 / 6 / 5 | 16 / 16 / 12 | 4 / 4 / 6 |
| The same on one link, between the leader and a follower | 3 of 3 | 5 / 6 / 5 | 9 / 15 / 13 | 3 / 3 / 3 |
| A follower is paused for 300 ms of each second | 0 | 7 / 5 / 5 | 19 / 13 / 30 | 0 / 4 / 1 |

A lossy follower moved the leadership in every run, which is the [known cost](slow-nodes.md) of the rule for one lossy link.
The leader changed again in the 12 s after that fault ended, also in every run, and once after the lossy leader's. The p99 of those seconds was at most 30 ms.
