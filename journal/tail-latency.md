# Tail latency on 12 machines

## Problem

At 667 check-ins a second the p99 was 54 to 79 ms, and 6,667 a second missed 250 ms while a quarter of every node's CPU time was idle.
[leader-load.md](leader-load.md) compared whole runs, and their noise hid every effect.

## Method

A temporary build logged the start and duration of each stage of every request. It also switched between variants every 0.9 s, on all nodes at once,
so that one run compared them under the same noise. Figures are milliseconds, as p50/p90/p99, on one follower unless they say *client*.

Two runs were accidental controls, with identical variants. Their medians differed by up to 20%, their p90 by up to 60% and their p99 by a factor of 2.5.
So only the medians below mean much, and only when they differ by more than that.

## The disk

All earlier runs kept their data on a loop device, which can emulate a power loss. Each sync then costs about 0.6 ms of kernel threads' time.
With unchanged code at 6,667 a second, one run each, the VM's own disk gave 98% on time and the loop device 6%. That was the first run on new VMs,
whose memory had never been touched, and a repeat on the own disk with the profiler on gave 78%. Speed is now measured on the own disk, NATS included, and faults on the loop device.
**So the figures before and after these changes cannot be compared directly.**

## What was kept

| Change | Evidence by itself |
|---|---|
| The reviewer's samples travel in I8, one worker at a time | 16 MB reached the leader at once. At 667/s, reads rose from 7 to over 40 ms for 50 ms of an epoch, while fragments were unaffected. Not measured apart from the next rows |
| 12 `Accept` commands in flight, not 2 | Accept at 6,667/s: 71/134/301 to 47/86/114. No effect at 667/s |
| Under light load, 3 data shards for the same 11 storage nodes | Replication at 667/s: 8/13/25 to 4/6/9. A paused follower no longer shows in the p99 of that second |
| Raft flushes half as often under heavy load | Upload at 7,000/s: 71/111/164 to 70/95/125. At 3,200/s in F32: 125/199/275 to 108/157/227. Within the noise, but of the same sign in four runs |
| The batching pause ends at 112 KiB for each storage node | Replication at 6,667/s, with 96 KiB: 41/104/150 to 33/63/91. No gain at 3,400/s in F32, where the link was saturated |
| `Acfl-Cost` | Client at 7,000/s: 166/287/523 to 142/230/310, and 130/207/277 to 111/179/341. The fastest VM then sends twice the bytes of the slowest |
| The leader reports twice its cost | 111/179/341 to 110/178/270. Without it a fast leader sent 261 MB/s in F32, against 120 to 240 for the others |
| A slow leader hands over, once | At 667/s the client's median was 47 ms under a leader on a slow VM, and 33 to 36 ms on a fast one. In 3 of 3 runs the leadership moved to the same fast VM |
| The leader paces the blobs of merges and splits | One edit of 455 ms took the median read from 30 to 117 ms. The gain was not measured |
| The Go client coalesces TLS records | One write for an upload, instead of one for each 16 KiB. The gain was not measured |

[client-table.md](client-table.md) and [encodings.md](encodings.md) have the two changes that save CPU time and bytes.

## What failed

| Attempt | Result |
|---|---|
| More redundancy under heavy load, with or without ranking storage nodes by latency | Replication at 3,400/s in F32: 58 with 5 data shards, 56 to 72 with 4, and 86 to 94 with 3. The bytes cost more than the stragglers |
| No spare storage node (6 data shards) | Upload at 6,667/s: 87 to 96. The leader then holds fragments |
| The leader as a storage node in place of the slowest follower | Client at 7,000/s: 166 to 202 |
| Clients avoid the leader | Reads fell from 33 to 30, but in F32 replication rose from 49 to 67 on the busier followers |
| A pause of 4 ms between a storage node's syncs | Upload at 7,000/s: 70 to 91 |
| Raft flushes at 3.5 times the interval | Upload at 7,000/s: 70 to 89 |
| Transparent huge pages | About 10% less user time, and 30% more system time |
| An epoch interval of 12 times the transfer | A loaded cluster stayed at 8 s even with 30 groups, with an apply lag of 10 to 13 s. At 5 times it is 4 s |

## What remains

The profile is flat: system calls 19%, copies 7%, AES 7%, tokens 6%, applying the log 8%. With the tunnel, a node is 70 to 80% busy at 7,000/s,
and the slowest VM sets the latency of every upload.

With 1.4 million parameters, an owner sends 62 MB for each changed model at once, and replication rises from 15 to over 100 ms for half of every epoch.
Pacing inside a blob would need a rate for the link, which a node does not know. That was wrong: see [epoch-traffic.md](epoch-traffic.md#pacing-inside-a-message).

## Runs at the limit

One line for each run of the last hour's versions, on the same VMs. Their lost time varied between 0 and 36% from run to run.

| Offered | Within 250 ms, % |
|---|---|
| 6,667/s in I8 | 92, 85, 94, 95, 96 |
| 7,500/s in I8 | 83 |
| 3,000/s in F32 | 68, 69, 73, 46 |

A second set of VMs, which lost 5 to 40%, reached 76% at 6,667/s. It sustained 2,000/s in F32, where NATS sustained at least 1,300 and `baseline` missed 900.

## The figures before

With the data on the loop device, three alternating runs of 15 s:

| System | Encoding | Offered, a second | Within 250 ms, % | p99, ms | p99 of the upload alone, ms |
|---|---|---|---|---|---|
| acfl | I8, the default | 667 | 100 / 100 / 100 | 79 / 67 / 54 | 58 / 47 / 39 |
| acfl | I8 | 5,700 | 99.8 / 98.0 / 97.6 | 215 / 281 / 276 | 168 / 205 / 212 |
| acfl | I8 | 6,667 | 88.9 / 68.5 / 82.3 | 391 / 520 / 489 | 305 / 371 / 362 |
| acfl | F32 | 667 | 100 / 100 / 100 | 98 / 71 / 68 | 67 / 49 / 46 |
| acfl | F32 | 2,600 | 99.9 / 98.9 / 99.0 | 204 / 252 / 252 | 159 / 198 / 180 |
| acfl | F32 | 3,000 | 94.5 / 88.7 / 98.2 | 315 / 436 / 270 | 242 / 313 / 211 |
| `baseline` | F32 | 1,100 | 99.8 / 99.8 / 100 | 220 / 213 / 187 | 159 / 157 / 133 |
| NATS JetStream | 200 KB messages | 1,500 | 99.6 / 99.6 / 99.9 | | 183 / 137 / 100 |
| NATS JetStream | 200 KB messages | 1,750 | 95.3 / 84.7 / 94.0 | | 557 / 2,062 / 1,024 |

One run of 10 minutes at 6,667 a second in I8 acknowledged and applied all 4,054,968 updates, 94.4% of them within 250 ms.
Its p99 was 379 ms (281 ms for the upload alone), and 99% were published within 10 s.

## The figures of 0.1.0

Commit `9d05ba2`, with the data on the VMs' own disks. They lost up to a third of their time to other tenants.

| System | Encoding | Offered, a second | Within 250 ms, % | p99, ms | p99 of the upload alone, ms |
|---|---|---|---|---|---|
| acfl | I8, the default | 667 | 100 / 100 / 100 | 64 / 66 / 68 | 42 / 42 / 43 |
| acfl | I8 | 5,500 | 99.8 / 99.8 / 98.3 | 213 / 226 / 268 | 163 / 168 / 204 |
| acfl | F32 | 2,600 | 95.4 / 97.0 / 96.9 | 326 / 301 / 289 | 247 / 226 / 208 |
| `baseline` | F32 | 1,100 | 97.2 / 96.9 / 99.1 | 276 / 279 / 246 | 205 / 199 / 176 |
| NATS JetStream | 200 KB messages | 1,500 | 98.6 / 98.1 / 97.6 | | 308 / 843 / 621 |

Two minutes of `cdf3cc7` at 6,667 a second in I8 had 95.3% on time, and a p99 of 326 ms. With 20 million clients, `dc5a4dd` had 92% on time at 6,000 a second,
and 11% in the minute after the restore. A soak of `9d05ba2` at 2,500 a second verified 4,526,174 updates, but [false splits](split-test.md#doubling-was-removed)
grew its blobs from 68 to 335 MiB, and its memory from 760 to 1,487 MB.

## Release 0.3.0 against 0.2.0

`docs/performance.md` has the comparison at 50,000 parameters. The higher p99 on pooled connections remains without evaluations, and its cause was not found.

Four runs are left out of that page. A run of 0.2.0 at 6,667/s (99.9% on time, p99 201 ms) and one of 48 nodes at 12,000/s (70%, 426 ms) failed their verification with more updates applied
than acknowledged, and with later receipts for their clients. In both cases the next run was scheduled about 12 s after their end, and that run wrote no complete report.
So the runs most likely overlapped. They were not repeated.
