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
| Under light load, 3 data shards for the same 11 holders | Replication at 667/s: 8/13/25 to 4/6/9. A paused follower no longer shows in the p99 of that second |
| Raft flushes half as often under heavy load | Upload at 7,000/s: 71/111/164 to 70/95/125. At 3,200/s in F32: 125/199/275 to 108/157/227. Within the noise, but of the same sign in four runs |
| The batching pause ends at 112 KiB for each holder | Replication at 6,667/s, with 96 KiB: 41/104/150 to 33/63/91. No gain at 3,400/s in F32, where the link was saturated |
| `Acfl-Cost` | Client at 7,000/s: 166/287/523 to 142/230/310, and 130/207/277 to 111/179/341. The fastest VM then sends twice the bytes of the slowest |
| The leader reports twice its cost | 111/179/341 to 110/178/270. Without it a fast leader sent 261 MB/s in F32, against 120 to 240 for the others |
| A slow leader hands over, once | At 667/s the client's median was 47 ms under a leader on a slow VM, and 33 to 36 ms on a fast one. In 3 of 3 runs the leadership moved to the same fast VM |
| The leader paces the blobs of merges and splits | One edit of 455 ms took the median read from 30 to 117 ms. The gain was not measured |
| The Go client coalesces TLS records | One write for an upload, instead of one for each 16 KiB. The gain was not measured |

[client-table.md](client-table.md) and [encodings.md](encodings.md) have the two changes that save CPU time and bytes.

## What failed

| Attempt | Result |
|---|---|
| More redundancy under heavy load, with or without ranking holders by latency | Replication at 3,400/s in F32: 58 with 5 data shards, 56 to 72 with 4, and 86 to 94 with 3. The bytes cost more than the stragglers |
| No spare holder (6 data shards) | Upload at 6,667/s: 87 to 96. The leader then holds fragments |
| The leader as a holder in place of the slowest follower | Client at 7,000/s: 166 to 202 |
| Clients avoid the leader | Reads fell from 33 to 30, but in F32 replication rose from 49 to 67 on the busier followers |
| A pause of 4 ms between a holder's syncs | Upload at 7,000/s: 70 to 91 |
| Raft flushes at 3.5 times the interval | Upload at 7,000/s: 70 to 89 |
| Transparent huge pages | About 10% less user time, and 30% more system time |
| An epoch interval of 12 times the transfer | A loaded cluster stayed at 8 s even with 30 groups, with an apply lag of 10 to 13 s. At 5 times it is 4 s |

## What remains

The profile is flat: system calls 19%, copies 7%, AES 7%, tokens 6%, applying the log 8%. With the tunnel, a node is 70 to 80% busy at 7,000/s,
and the slowest VM sets the latency of every upload.

With 1.4 million parameters, an owner sends 62 MB for each changed model at once, and replication rises from 15 to over 100 ms for half of every epoch.
Pacing inside a blob would need a rate for the link, which a node does not know. It was not built.
