# One flush interval for the cluster

## Problem

The path from a validated upload to its receipt was two thirds of a check-in of 50,000 parameters, and half of one of 1.4 million.
The aim was 0.45 of the CPU time of 0.3.1 for those, and 0.33 for 8 million parameters. **These changes alone miss it: they give about 0.66 and 0.63.**

Each node batched by its own timer, and only under its own heavy load. At 330 uploads a second a check-in took 19 Raft envelopes and 9 log appends and payload syncs.
A message cost about 80 µs, most of it in waking threads. An idle cluster used 0.8 cores.

## Method

Twelve nodes with TLS and their load generator shared ten cores, on a machine with a load average of 45 to 70. *Small* is 50,000 parameters at 2,000 a second,
*medium* 1.4 million at 330, and *large* 8 million at 60. Every run was verified. **Each figure is one run, and times vary by 10% or more; the counts are stable.**
Latencies on that machine say little. Nothing here ran on separate machines.

`perf record -p` inflates every context switch: it made the runtime's monitor thread 6% of a node. The later runs sampled whole cores instead.

## What each change gains

Each row includes those above it. Figures are for one check-in, all nodes together.

| Change | Small, ms | Medium, ms | Counts |
|---|---|---|---|
| Before | 3.72 (`-p`); 3.74 | 23.7 (`-p`) | |
| Shared flush times, and Raft in rounds | 3.22 (`-p`) | 21.1 (`-p`) | Payload syncs 0.94 to 0.27 and 4.7 to 1.3; envelopes 4.8 to 1.1 and 19 to 5.2 |
| No Zstandard on a link with room | Not packed | 19.6 | 2.2 ms of the profile. Peer bytes rose by a quarter |
| A timer slack of 2 ms | 2.78 | 17.3 | Context switches 152 to 95 in medium. Idle: 0.81 to 0.56 cores |
| Followers wake only for messages; pings in bursts; a new commit index skips the log's goroutine | 2.68 | Lost to a stall of the disk | Idle: 0.56 to 0.33 cores. The three were not measured apart |
| Deferred commit notices; fewer pings to a busy peer; fewer read deadlines | 2.48 | 14.8 | Rows that these do not touch fell by 7% and 24% too, so this is mostly the machine |
| An upload's bytes count as requests (on a later commit) | | | Large: envelopes 67 to 24, payload syncs 10.4 to 5.4. Its total did not move, since other rows changed too |

At 30 check-ins a second, which wait for no flush, the median was 13 ms and the p99 52 ms.

**Why the wall clock.** Timers of equal length but unrelated phase would make as many requests, but each would wake its receiver and take its own sync.
Safety does not depend on the clock. **Why pings carry the rate:** with a local rate, the leader and any quiet follower would flush on a finer grid, and add rounds for all.

## The longer interval

| Small | CPU, ms | Envelopes | Median latency, ms |
|---|---|---|---|
| **At most 40 ms** | 2.48 | 1.17 | 107 |
| At most 80 ms (`maxFlushInterval` and `flushIntervalPerPeer` doubled) | 2.35 | 0.59 | 183 |

That is 5%, or 10% relative to the rows that it cannot affect. It would not keep the p99 under 250 ms.

## Bytes

| Coder; a synthetic packed body of 711 KB | Size | Compress, ns a byte | Decompress |
|---|---|---|---|
| **Zstandard, blocks of 16 KiB** | 0.745 | 4.1 | 0.9 |
| `huff0`, blocks of 16 KiB | 0.746 | 3.2 | 1.0 |
| `huff0`, blocks of 128 KiB | 0.788 | 2.8 | 0.7 |

The guess was that Huffman codes alone would be several times cheaper. They were not, so the format stays, and a node compresses only above 64 MiB/s.
A node does not know its link, so one far below 1 Gbit/s now carries a quarter fewer packed uploads.

Above that rate a degraded cluster also codes over every reachable voter. With 8 of 12 up, one node took 71 uploads of 0.8 MB a second, with a mean `k` of 2.99.
It sent 96 MB/s of fragments, which is 113 at an eighth of 667 a second. Uncompressed with `k = 2` that would be 200 (computed).

Epochs no longer send in periods, so the pacer follows its own mean rate. It was tested in simulated time and on loopback, where no queue builds.

## What remains in small

| Part | µs |
|---|---|
| Reading and writing frames, of which AES-GCM is 100 | 450 |
| The scheduler, also for HTTP | 215 |
| Applying the log on 12 nodes, and reading the client's record | 210 |
| Raft's loop and log | 155 |
| Segment writes | 150 |
| Encoding and sending fragments | 150 |

HTTP, tokens, validation and epochs were another 1,100 µs, so the aim of 1,680 needs both halves to shrink by a third.
Not built: frames that refer to their parts (the copy is 15 µs), a write-back cache in front of the memtable (at most 130),
and fragment acknowledgments that travel with Raft's messages (a third of the messages, but the leader would have to count storage nodes).

## Twenty million clients

`BenchmarkClientTable` installed its clients where `CreateTask` took them for blocks to repeat, and so rewrote all of them in its set-up, and counted that.
Corrected, with 2 million updates, an update costs a node 32 µs, of which 9.6 are on the apply goroutine: 0.02 cores at 667 a second.

## All changes together, against 0.3.1

Commit `28275ca1`, whose longest interval is [20 ms](target-on-machines.md#the-load-of-031), alternated with `823a1fb` on an otherwise idle machine of 32 cores. Both got the generator of `823a1fb`.
Every run was verified. The windows were 14 to 34 s, so large had only 3 or 4 epochs, which need not cover three releases.

| Case | 0.3.1, CPU ms | Now | Ratio of the medians | Aim | p99 of 0.3.1, ms | Now |
|---|---|---|---|---|---|---|
| Small | 6.31 / 6.06 / 6.15 | 4.24 / 4.00 / 4.44 | 0.69 | 0.45 | 150 / 319 / 432 | 228 / 134 / 171 |
| Medium | 32.4 / 30.0 / 34.3 | 14.3 / 14.1 / 15.5 | 0.44 | 0.45 | 1,343 / 516 / 4,588 | 104 / 99 / 81 |
| Large | 207 / 133 / 142 | 58.2 / 53.7 / 59.6 | 0.41 | 0.33 | 909 / 774 / 516 | 532 / 338 / 395 |

The pairs of medium give 0.44, 0.47 and 0.45, and 0.3.1 reached only 301 of 330 a second in the last. Small published 7 or 8 epochs in its window, against 2.

## One wait for each step

With [zones 10 ms apart](target-on-machines.md#the-load-of-031) the median was 133 ms, against 94 to 101 in 0.3.1. A check-in needs five round trips: two for its read, one for its fragments and two for its `Accept`.
A request also waited for the follower's round, and then reached the leader just after its flush, which assumed a shorter link.

Twelve local nodes without TLS ran behind a proxy that delays by 5 ms each way, at 250 check-ins a second of 1.4 million parameters. Each row is one run on a busy machine, in ms, and includes those above it.

| Change | Read | Fragments | `Accept` | Client's p50 | p99 |
|---|---|---|---|---|---|
| The round trips alone | 20 | 10 | 20 | 50 | |
| Before | 33 | 26 | 36 | 100 | 188 |
| Followers forward at once | 25 | 27 | 31 | 88 | 118 |
| An interval of 10 ms at that distance; heads are packed before their publication | 25 | 21 | 27 | 77 | 119 |
| 0.3.1 | | | | 77 | 264 |

On the 12 machines at 667 a second, two runs then had a median of 101 and 105 ms, a p99 of 235 and 236 ms, and 15 ms of CPU time. 0.3.1 had 85, 186 and 20.6, while it downloaded an eighth of the bytes.

- Forwarding at once first raised the leader's envelopes by two fifths, since a read's heartbeats left with any urgent message. The leader now holds the reads until its round.
- The distance was first the lowest round trip ever seen. Delays that began after the start then gave 40 ms, and a median of 114 ms. It is now the lowest of 32 pings.
- An interval that follows the processors' load was not built. It would not batch on a machine with idle cores, and would give up a fifth of the CPU time there.
- Sending fragments every 10 ms instead of 20 cost nothing measurable at this size: 15.4 ms against 15.7 and 13.9.

**Within one zone the interval is 40 ms again, and the median pays for it.** Commit `d4fd5668` alternated with `823a1fb` on a machine of 32 cores that ran nothing else, though its host did. Both got the generator of `823a1fb`, and every run was verified.

| Case | 0.3.1, CPU ms | Now | Ratio of the medians | Aim | p50 of 0.3.1, ms | Now | p99 of 0.3.1, ms | Now |
|---|---|---|---|---|---|---|---|---|
| Small | 6.38 / 6.05 / 6.00 | 3.57 / 3.57 / 4.63 | **0.59** | 0.45 | 30 / 28 / 28 | 74 / 73 / 91 | 194 / 222 / 305 | 221 / 182 / 268 |
| Medium | 33.9 / 30.5 / 30.3 | 11.8 / 12.5 / 18.4 | 0.41 | 0.45 | 27 / 24 / 39 | 69 / 69 / 82 | 578 / 696 / 639 | 114 / 108 / 162 |
| Large | 165 / 140 / 177 | 42.1 / 50.6 / 57.5 | 0.31 | 0.33 | 108 / 76 / 114 | 55 / 71 / 73 | 971 / 750 / 922 | 214 / 326 / 360 |

The single pairs range from 0.35 to 0.61 in medium, and from 0.25 to 0.36 in large. The host took processor time in the last three runs. The gains of the longer interval, of stored bases and of decoding a base once were not measured apart.

| Changes of a served model in the window, polled every 1.5 s | 0.3.1 | Now |
|---|---|---|
| Small, 14 to 17 s | 23 / 26 / 44 | 79 / 75 / 74 |
| Medium, 25 to 33 s | 18 / 18 / 16 | 19 / 19 / 19 |
| Large, 75 to 88 s | 20 / 23 / 15 | 36 / 23 / 31 |

In large, 6, 4 and 4 groups changed at least three times, against 6, 6 and 3 in 0.3.1.

**What stands in the way of small.** It publishes 7 or 8 epochs where 0.3.1 publishes 2, and its profile is flat: HTTP and the handlers 24%, peer frames 20%, Raft and applying the log 13%, epochs about 10%, the scheduler 10%, the reviewer 8%.
No function exceeds 5%. Profile-guided optimization was not tried.
