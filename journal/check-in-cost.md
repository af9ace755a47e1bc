# The CPU time of a check-in

## Problem

At 6,667 check-ins a second the 12 VMs were 70 to 80% busy, with a flat profile ([tail-latency.md](tail-latency.md)). The aim was a third less CPU time,
and fewer system calls, packets and bytes. **It was missed:** CPU time fell by 10 to 22%, and packets and bytes did not fall.

## Method

All runs were on one shared VM at a load average of 35 to 80, with TLS, tokens, data on disk, and a loopback MTU of 60,000.
Twelve nodes shared 8 cores; three nodes had 3 cores each. `lightBytesPerSecond` was 4 MiB in every build, so that these low rates used the encoding of heavy load.

The machine's speed varied by a factor of 2 within the hour. So most single changes were compared inside one cluster, with half of the followers on each variant.
Identical variants then differed by up to 3% with 12 nodes, and 5% with 3. Smaller gains are read from `perf`, as shares of a follower's CPU time.

## Result

`29cdb04` and `12a980f` ran alternately; the second also paces the transfers of an epoch. Figures are for one check-in, all nodes together. Every run was verified.

| Cluster and load | Quantity | Before | After |
|---|---|---|---|
| 3 nodes, I8, 700/s | CPU, µs | 5,674 / 5,226 / 5,414 | 4,450 / 4,199 / 4,319 |
| | System calls | 101 / 92 / 110 | 77 / 76 / 78 |
| 12 nodes, I8, saturated | CPU, µs | 2,176 / 2,820 / 2,807 / 2,794 / 2,819 | 2,419 / 2,378 / 2,403 / 2,394 / 2,527 |
| | Check-ins/s | 3,388 / 2,607 / 2,635 / 2,619 / 2,580 | 3,091 / 3,060 / 2,990 / 3,070 / 2,853 |
| | Voluntary context switches | 18 to 19 | 8 |
| | Packets | 16.2 to 18.0 | 17.6 to 18.6 |
| | The generator's CPU, µs | 403 / 511 / 513 / 493 / 490 | 467 / 469 / 469 / 464 / 469 |
| 12 nodes, F32, saturated | CPU, µs | 5,057 / 4,949 / 5,508 | 4,497 / 4,524 / 4,693 |
| | Check-ins/s | 1,453 / 1,484 / 1,352 | 1,564 / 1,539 / 1,501 |
| 12 nodes, I8, 2,200/s | CPU, µs | 3,411 / 3,360 / 3,438 | 3,284 / 3,289 / 3,300 |
| | p50, ms | 200 / 216 / 227 | 110 / 114 / 106 |
| | p99, ms | 475 / 680 / 553 | 340 / 285 / 274 |
| | System calls; packets | 61; 20 | 68; 23 |

The first saturated run of the old code beat every other run. Its generator was also a fifth cheaper, so the machine was probably faster then.
At 2,200 a second the cores are nearly full, and batches follow the latency: the saved time went into smaller batches, and so into more packets.

## What was kept

| Change | Gain by itself |
|---|---|
| A timer slack of 2 ms | 17 to 28% on 3 nodes; see below |
| `GOMAXPROCS` plus 2 | 10% more throughput and half the p99 on one node, for 3 to 5% more CPU time; see below |
| Recycled signatures and sketches, and a contiguous table for the sketch | 7.7 to 4.5% of a follower, and 80 KB less garbage. The two were not measured apart |
| `Replicate` wakes once, not for each storage node | 2.9 to 1.6%, in different runs |
| `GetHealth` in place of five calls of `GetStatus` | 0.5% |
| One proposer collects the uploads that complete together | 2.2 to 3.3 updates in a command, in different runs. Its CPU gain was within the noise |
| I8 quantization loops over the rows in assembly | 47 / 53 / 52 to 25 / 25 / 24 µs for 50,000 values, which is 5% of the generator |

### Timer slack

Go's monitor thread sleeps for 20 µs at a time while any goroutine blocks in a disk write, and an idle thread sleeps for 3 µs before it steals a goroutine.
The first was 6% of a node under `perf`. A longer sleep of the second probably also saves wake-ups, since the runtime wakes no thread while one is searching.

| Slack; 3 nodes at 700/s | A follower's CPU, µs | p50, ms | p99, ms |
|---|---|---|---|
| 0.05 ms, the kernel's default | 5,079 / 5,275 / 5,005 | 16 / 13 / 14 | 32 / 31 / 44 |
| 0.5 ms | 4,740 / 4,819 / 4,747 | 17 / 15 / 14 | 34 / 29 / 30 |
| 1 ms | 4,436 / 4,301 / 4,479 | 14 / 14 / 14 | 29 / 31 / 46 |
| **2 ms** | 4,111 / 3,773 / 4,170 | 14 / 14 / 16 | 31 / 29 / 36 |

With 2 ms on the monitor thread alone, a node used 9% more than with 2 ms on all threads. More than 2 ms was not tried: Raft flushes every 4 ms.

A thread inherits the slack from its creator, and the monitor starts before `main`. `syscall.AllThreadsSyscall` fails in a build with cgo, and `/proc`
needs a capability for another thread. So the process sets the slack and executes itself again.

### GOMAXPROCS

One node. The variants of a row ran side by side on separate cores, two at a time in the rows with 3 cores.

| | Default slack | 2 ms | **2 ms, and plus 2** |
|---|---|---|---|
| Saturation on 1 core, check-ins/s | 704 | 703 | 1,206 |
| On 2 cores | 1,507 / 1,553 | 1,534 / 1,439 | 1,809 / 1,775 |
| On 3 cores | 2,393 | 2,319 | 2,550 / 2,630 |
| p99 on 3 cores at 1,200/s, ms | 75 | 61 | 22 / 34 |

## On 12 VMs

The slack of every thread was switched each second, on all nodes at once, for 24 s. Busy time is the mean of the 12 VMs, tunnel included.
Latency is the mean of each second's median. **The gain is far smaller than on one machine**, and nearly absent under heavy load.

| Slack | Busy at 667/s | Latency, ms | Busy at 6,667/s | Latency, ms |
|---|---|---|---|---|
| 0.05 ms | 42% | 41 | 70% | 123 |
| 0.5 ms | 39% | 39 | 68% | 107 |
| **2 ms** | 37% | 41 | 69% | 115 |

Two clusters on the same VMs differed in `GOMAXPROCS`. One run each, the first row always first; cells are the share on time and the p99 in ms.

| `GOMAXPROCS` | 667/s | 6,667/s | 7,500/s | 3,400/s in F32 |
|---|---|---|---|---|
| 4 | 100%; 83 | 97.0%; 296 | 27%; 6,356 | 2%; 3,325 |
| **6** | 100%; 73 | 99.5%; 227 | 59%; 3,375 | 1%; 3,325 |

These VMs lost 1 to 5% of their time to other tenants, and those of [the 0.1.0 figures](tail-latency.md#the-figures-of-010) up to a third. 0.1.0 did not run here,
so **how much of the rise from 5,500 to 6,667 a second is due to the code is unknown**. The ratio to NATS in F32 did not change.

Runs that [performance.md](../docs/performance.md) leaves out:

| Run | On time | Why it is left out |
|---|---|---|
| Both clusters at once, 2,500/s each | 59% and 33% | The warm-up of new VMs |
| NATS at 1,500/s; `baseline` at 1,000/s; F32 at 2,700/s | 33% and 61%; 51%; 98.6% | The warm-up before the three rounds. NATS then reached 97 to 99% at 1,600 |
| 5 nodes down, 1,500/s | 88% | A second cluster on the same VMs was still publishing large models. Alone, it gave 99.99% |
| 200 hidden groups at 6,000 and 5,200/s | 99.8% and 99.99% | Meant for 20 million clients, but the load created its task before the restore ended, which was then refused. Under 500,000 clients were known, and the groups grew from 96 to 200 meanwhile |

## What failed

| Attempt | Result |
|---|---|
| Sorting and deduplicating each batch of state writes | Insertion into the memtable went from 2.34 to 2.32%, and the new step took 0.4% |
| Recycling upload bodies with reference counts, and dropping them an epoch earlier | 1% in F32, and 0 to 3% in I8, for a quarter to two fifths less garbage. Too little for the risk of reusing a payload too early |
| Profile-guided optimization | 0.6% more CPU time, which is noise |
| Socket reads and writes as raw system calls | 3 to 4% with a slack of 0.5 ms, but 1 to 2% with 2 ms |
| `GOGC=200` | 1% more CPU time, and 40% more memory |
| Huge pages for the heap, through `madvise` | 8% less CPU time after 25 s, and 23% more memory, in one run. Not kept: it must poll `/proc/self/maps`, and the VMs had shown no net gain |
| A mutex for the collecting proposer | The fault tests hung: a goroutine that waits for a mutex stops the clock of `synctest` |

Page faults were a wrong guess. They took 9% of a node in I8 and 16% in F32, but only while the heap grew. In runs with a level heap they took 0.5%.

## What remains

No function is above 5%. A third of the packets are bare TCP acknowledgments. The bytes follow from the durability rule: 10 remote fragments of a fifth each.
Tables for a fixed Ed25519 key could save under 2%, and were not built because they need our own signature verification.
