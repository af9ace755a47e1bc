# Payload replication: fragments, batching and hedging

## Problem

Seven whole copies of 216 KB cost 1,297 KB of network for each upload. At about 400 MB/s a node, 12 nodes then stop near 3,000 uploads a second.
The target is 5,200 of 216 KB or 10,000 of 60 KB, on machines where a tunnel makes each packet and system call expensive.

## Method

`BenchmarkReplicate`: 12 stores in one process, loopback TLS, one shared virtual disk, `GOMAXPROCS=4`, Poisson arrivals, 7 s of warm-up and 5 s measured;
the last second's payloads are read back and compared. One node receives a twelfth of the target rate, so the process does about one machine's work.
It overstates syncs, because each holder has one sender instead of eleven. Versions ran alternately, three times each (`a / b / c`).
Other jobs kept the 32-core host at a load of 30 to 110, so CPU times vary by about 20% and latencies are pessimistic. Bytes and counts are stable.
Nothing here was measured on separate machines.

## What each change gains

833 payloads of 60 KB a second. Costs are for one payload, summed over all nodes.

| Version | CPU, µs | Network, KB | Reads and writes | Syncs | Allocated, KB | p99, ms |
|---|---|---|---|---|---|---|
| Tag `baseline`: 7 copies, one call each, growing buffered files | 2,906 / 2,629 / 2,500 | 390 to 406 | 30 to 37 | 2.7 to 3.4 | 54 to 90 | 98 / 83 / 727 |
| All changes except fragments (`whole_copies`) | 1,386 / 1,422 / 1,507 | 360 to 379 | 13 to 14 | 1.1 | 11 | 41 / 43 / 48 |
| **All changes** | 983 / 809 / 919 | 121 | 9 | 0.65 | 17 | 44 / 65 / 77 |
| All except the batching pause | 2,759 / 2,233 / 2,410 | 122 | 35 to 43 | 4.7 to 5.9 | 25 | 85 / 91 / 125 |
| All except pooled buffers | 870 / 869 / 1,050 | 121 | 9 | 0.64 | 373 | 84 / 54 / 48 |
| All except socket buffers below TLS | 841 / 878 / 884 | 121 | 19 | 0.66 | 18 | 58 / 53 / 73 |

433 payloads of 216 KB a second. The baseline fell more than a second behind at this rate on this host, so it has no row.

| Version | CPU, µs | Network, KB | Disk, KB | Reads and writes | p99, ms |
|---|---|---|---|---|---|
| **All changes** | 1,851 / 2,001 / 2,179 | 433 | 480 | 21 | 42 / 50 / 60 |
| All except the batching pause | 3,441 / 4,082 / 3,684 | 436 to 442 | 494 to 499 | 49 to 57 | 200 / 64 / 134 |

- Fragments cut network bytes to a third. **Without batching they save almost no CPU time**, because 11 small requests replace 7 large ones.
- Pooled buffers and socket buffers show no CPU gain above the noise here. They stay for what they measurably remove: 95% of allocated bytes, and half
  of the system calls, which cost more through a tunnel than on loopback.
- In a profile, Reed-Solomon encoding took 1% of the CPU time, XXH3 1%, AES-GCM 9%, copies 10% and system calls 41%. So the transport keeps its one copy of each request,
  which lets a canceled call return while its socket is blocked.
- The disk changes are measured by themselves in [segment-files.md](segment-files.md).

With 7 of 12 nodes up (whole copies), 667 payloads of 216 KB a second had a p99 of 14 / 12 / 40 ms (on tmpfs, `GOMAXPROCS=6`).
Rebuilding 2,000 payloads of 216 KB took 1,135 / 1,024 / 997 ms, and moved 184 to 201 KB for each. Fetches are one call for each fragment, 64 payloads at a time:
multi-key requests were not built, because a reader does not know the sizes and could not bound its memory.

## Choices and wrong guesses

**One spare holder.** On 12 nodes `k = 6` needs every node to answer, so any slow node forces a new encoding. `k = 5` sends 2.0 payloads over the network and `k = 4` sends 2.25
(computed). With `k = 5`, one paused node costs one more fragment.

**No fallback that adds whole copies to fragments.** With `f >= k` fragment holders, replacing a fragment by a whole copy does not raise the number of losses that the payload survives,
until there are 7 whole copies. So a stalled payload is encoded again with a smaller `k`, and each encoding is counted by itself.

**The pause.** The first version paused 1 ms for each concurrent payload. That barely engaged at 433 a second: 6.6 syncs a payload and 3,424 µs (one run). A larger constant
would have slowed 3-node clusters, which have little to batch. The pause is now 0.35 ms for each concurrent payload and each holder, up to 20 ms. It raises the median latency at
the target rates from 3 or 4 ms to about 20 ms, and is zero for a single upload.

**Hedging fed an overload.** A stalled holder was left out of `k` for 2 s. With all 12 stores overloaded (667 a second on 2 to 4 cores), a few stalls a second kept `k` at 1:
the first 7 s wrote 10.1 and 10.0 GB where 2.2 GB were needed, and a third run failed. Two rules fixed it.

| Rule | Effect by itself |
|---|---|
| A stall counts only while it exceeds 4 times the current median latency | 4.2 / 5.6 / 4.8 GB in that test. With one ingress at about twice its capacity, 566 / 577 / 597 KB of disk a payload (480 is the minimum); before, its send queues overflowed in all three runs |
| At most 64 MiB/s of extra bytes for stalled holders | On top of that, 541 / 553 / 574 KB, and 0.13 new encodings a payload instead of 0.25 |

A payload is also never encoded again before a majority has answered, since no encoding could then succeed sooner.

**Reachability under saturation.** In the failed run above, peers were declared unreachable. The likely cause is that the liveness timer ran ahead of the goroutines that read the replies. The timer's goroutine
now yields first, so it misses ticks when they are starved. This change was not measured by itself.
