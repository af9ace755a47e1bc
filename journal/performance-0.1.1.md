# The performance of 0.1.1

These were the published figures before the server optimizer. [performance.md](../docs/performance.md) has the current ones.

Unless a section says otherwise, the figures are from commit `fbdee7b` on 12 VMs of 4 EPYC cores, with the data on their own disks, and 8 more running
[`acfl bench`](../docs/benchmark.md). TLS, tokens and the reviewer are on, the settings are the defaults, the model has 50,000
parameters, and every upload follows a download. The load is open loop, and the same run verifies that acknowledged equals applied.
A rate is *sustained* if 99% of check-ins are acknowledged within 250 ms of the time at which they were due, download included.

The VMs' traffic crosses a tunnel that runs on their own cores, with a round trip of 2 to 3 ms. Their speeds differ by up to a factor of 2, and the servers lost
1 to 5% of their time to other tenants. So compare figures only within one table.

## Throughput

**acfl sustains 6,667 check-ins a second** in the default encoding, I8. One run of 10 minutes acknowledged and applied 4,081,890 updates, 99.5% of them within 250 ms.
Its p99 was 224 ms (159 ms for the upload alone), and 99% were published within 3.7 s. That is close to the limit: at 7,000 a second, 82% were on time.

The rows below ran alternately on the same machines, three times each, for 12 s after a warm-up. The other systems' servers were idle meanwhile.
`baseline` is the [first working commit](baseline.md), with whole copies.

| System | Encoding | Offered, a second | Within 250 ms, % | p99, ms | p99 of the upload alone, ms |
|---|---|---|---|---|---|
| acfl | I8 | 667 | 100 / 100 / 100 | 57 / 63 / 65 | 35 / 38 / 40 |
| acfl | F32 | 2,600 | 96.4 / 99.7 / 99.1 | 305 / 218 / 244 | 211 / 165 / 180 |
| acfl | F32 | 2,900 | 94.4 / 97.9 / 89.6 | 321 / 276 / 339 | 235 / 206 / 255 |
| `baseline` | F32 | 900 | 97.5 / 99.0 / 98.4 | 296 / 250 / 264 | 211 / 177 / 192 |
| NATS JetStream | 200 KB messages | 1,300 | 100 / 100 / 100 | | 81 / 103 / 88 |
| NATS JetStream | 200 KB messages | 1,600 | 97.0 / 99.0 / 97.0 | | 489 / 266 / 500 |

So in F32, acfl handles about 1.7 times the rate of [NATS](../benchmarks/nats/README.md), and 3 times that of `baseline`.
NATS syncs 3 of 5 replicas, and has no TLS, download or learning; its p99 is that of the worst load machine.

```sh
# On load machine I, from 0 to 7, with the same START in Unix seconds:
acfl bench --operator-dir cluster/operator --rate 6667 --duration 10m --warm-up 12s \
  --shard-count 8 --shard-index $I --start-at $START --report $I.json    # add --encoding f32 for F32
acfl bench merge [0-7].json --report report.json
```

### Hardware limits

| Limit | Basis | F32, a second | I8, a second |
|---|---|---|---|
| Network | A VM saturates near 220 MB/s each way, TLS and disk included. A check-in brings in 665 KB in F32 and 169 KB in I8, two thirds of it as fragments. | 4,000 | 15,000 |
| CPU | 48 cores, and 4.9 ms for an I8 check-in at 6,667 a second, tunnel and kernel included | | 9,800 |
| Latency | A check-in takes 3 round trips and its upload 4, which is 14 to 21 ms | | |

Latency rises well before saturation, because an upload waits for 11 of the 12 nodes, and so for the second slowest.

## A failing follower

One run of 24 s each, at 667 check-ins a second. [Guarantees](../docs/guarantees.md#measured-under-faults) has the other faults.

| Fault | p99, ms | p99 of the upload alone, ms | Slowest check-in, ms |
|---|---|---|---|
| Paused for 8 s | 60 | 35 | 1,064 |
| Killed, and restarted after 10 s | 83 | 51 | 178 |

## Population

The large population is built as [benchmark.md](../docs/benchmark.md#a-keyboards-fleet) describes, with `initial_seeds = 256`, and loaded with
`--clients 20000000 --groups 200`. Each figure is one run, on other VMs of the same type.

| With 20 million known clients | Result | Commit |
|---|---|---|
| 4,000 check-ins a second, 15 s, from 6 load machines | 99.9% within 250 ms, p99 182 ms, apply lag p99 12 s | `882f1b6` |
| 6,000 a second, 30 s | 86% within 250 ms, p99 497 ms, apply lag p99 13 s | `882f1b6` |
| Peak memory of a node, over the restore of 43 s and both runs | 2.8 GB | `882f1b6` |
| From process start to ready, after SIGKILL at 2,000 a second | 1.9 s | `dc5a4dd` |
| From an empty disk to ready, at 2,000 a second | 75 s | `dc5a4dd` |
| p99 of the 125 s with both recoveries, read from two of eight load machines | 154 ms | `dc5a4dd` |

So the sustained rate is **10 to 40% below** that of a small population. Only the ingress reads a client's record, but every node writes it,
and each epoch moves 200 models instead of 30. Latency is higher still in the minute after a restore, while the store compacts.

## Node count

`acfl bench --rate R`, one run of 12 to 15 s for each rate. The clusters of 3 and 6 nodes ran at the same time, on separate servers.
The row for 24 nodes is from code shortly before 0.1.0, on other VMs.

| Nodes | Sustained, check-ins/s | Its p99 | Next step, and its share within 250 ms |
|---|---|---|---|
| 3 | 2,000 | 248 ms | Not run |
| 6 | 3,500 | 135 ms | 4,000: 82% |
| 12 | [6,667](#throughput) | | |
| 24 | 8,000 | 245 ms | 9,000: 75% |
| 12, with 5 killed before the run | 1,500 | 150 ms | 2,000: 97% |

With 5 down, each of the other 7 nodes stores [a whole copy](../docs/storage.md#what-is-on-disk-at-acknowledgment) of every upload.

## Model size

`acfl bench --parameters 1400000`, with 30 hidden groups; one run of 20 s for each rate. Client traffic is calculated from the bodies of both directions:
3.04 MB for a check-in, against 118 KB with 50,000 parameters.

| Offered, a second | Client traffic | Within 250 ms, % | p99, ms | p99 of the upload alone, ms | Apply lag p99 |
|---|---|---|---|---|---|
| 170 | 520 MB/s | 99.0 | 249 | 154 | 13 s |
| 230 | 700 MB/s | 96.7 | 294 | 210 | 13 s |

So the large model sustains **two thirds** of the small one's 790 MB/s. A node's peak memory was 3.2 GB.
In a new task's first 40 s, while the redundant seeds merged, 86% were on time at 130 a second, and the apply lag p99 was 21 s.

**The limit** is 8,388,608 trainable parameters, in a file of 128 MiB. At that size, commit `f312776` verified 8 check-ins a second for 70 s, with 96 groups,
a p99 of 1.1 s, an apply lag p99 of 15 s, and 3.1 GB of memory and 3.6 GB of disk a node. Every node stores several versions of every group's model.

## Connections

The figures above are for pooled connections. Phones open a new one for each check-in: `acfl bench --connections new`, or `resumed`. One run of 12 s each.

| New connection | Offered, a second | Within 250 ms, % | p99, ms |
|---|---|---|---|
| Full TLS handshake | 3,000 | 100 | 119 |
| Full TLS handshake | 4,000 | 87 | 493 |
| Resumed TLS session | 4,000 | 85 | 2,129 |

## Soak

`acfl bench --clients 200000 --rate 1500 --duration 30m`, against five secure nodes that shared 10 cores and one disk with it and with other work.
Every 75 s one node got SIGKILL or SIGTERM and stayed down for 10 s, 23 times in all, twice the leader. A restarted node was ready after 1.1 to 2.3 s.
An operator merged 28 random pairs of groups and split 24 groups. The reviewer [undid these](verification.md#merges-in-quick-succession), and the run ended with 30 groups for 30 hidden ones.

All 2,707,538 acknowledged updates were verified, and 99.9% were on time; two check-ins were abandoned. The p99 was 107 ms, and the slowest took 3.4 s.
The table has the medians of samples taken every 5 s on the two nodes that were never restarted.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | Highest on any node |
|---|---|---|---|---|---|---|---|
| Resident memory, MB | 806 | 1,029 | 1,026 | 1,057 | 1,096 | 1,074 | 1,369 |
| Goroutines | 236 | 222 | 236 | 218 | 219 | 232 | 783 |
| File descriptors | 129 | 128 | 132 | 121 | 119 | 131 | 411 |
| Data directory, MiB | 528 | 516 | 488 | 507 | 516 | 523 | 874 |
