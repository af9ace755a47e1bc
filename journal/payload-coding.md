# Payload replication: fragments, batching and hedging

## Problem

Seven whole copies of 216 KB cost 1,297 KB of network for each upload. At about 400 MB/s a node, 12 nodes then stop near 3,000 uploads a second.
The target is 5,200 of 216 KB or 10,000 of 60 KB, on machines where a tunnel makes each packet and system call expensive.

## Method

`BenchmarkReplicate`: 12 stores in one process, loopback TLS, one shared virtual disk, `GOMAXPROCS=4`, Poisson arrivals, 7 s of warm-up and 5 s measured;
the last second's payloads are read back and compared. One node receives a twelfth of the target rate, so the process does about one machine's work.
It overstates syncs, because each storage node has one sender instead of eleven. Versions ran alternately, three times each (`a / b / c`).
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

**One spare storage node.** On 12 nodes `k = 6` needs every node to answer, so any slow node forces a new encoding. `k = 5` sends 2.0 payloads over the network and `k = 4` sends 2.25
(computed). With `k = 5`, one paused node costs one more fragment.

**No fallback that adds whole copies to fragments.** With `f >= k` fragment storage nodes, replacing a fragment by a whole copy does not raise the number of losses that the payload survives,
until there are 7 whole copies. So a stalled payload is encoded again with a smaller `k`, and each encoding is counted by itself.

**The pause.** The first version paused 1 ms for each concurrent payload. That barely engaged at 433 a second: 6.6 syncs a payload and 3,424 µs (one run). A larger constant
would have slowed 3-node clusters, which have little to batch. The pause is now 0.35 ms for each concurrent payload and each storage node, up to 20 ms. It raises the median latency at
the target rates from 3 or 4 ms to about 20 ms, and is zero for a single upload.

**Hedging fed an overload.** A stalled storage node was left out of `k` for 2 s. With all 12 stores overloaded (667 a second on 2 to 4 cores), a few stalls a second kept `k` at 1:
the first 7 s wrote 10.1 and 10.0 GB where 2.2 GB were needed, and a third run failed. Two rules fixed it.

| Rule | Effect by itself |
|---|---|
| A stall counts only while it exceeds 4 times the current median latency | 4.2 / 5.6 / 4.8 GB in that test. With one ingress at about twice its capacity, 566 / 577 / 597 KB of disk a payload (480 is the minimum); before, its send queues overflowed in all three runs |
| At most 64 MiB/s of extra bytes for stalled storage nodes | On top of that, 541 / 553 / 574 KB, and 0.13 new encodings a payload instead of 0.25 |

A payload is also never encoded again before a majority has answered, since no encoding could then succeed sooner.

**Reachability under saturation.** In the failed run above, peers were declared unreachable. The likely cause is that the liveness timer ran ahead of the goroutines that read the replies. The timer's goroutine
now yields first, so it misses ticks when they are starved. This change was not measured by itself.

## Nodes down, and large uploads

With 8 of 12 voters reachable every upload became 7 whole copies, so the fewest nodes moved the most bytes. And the test for light load ignored downloads,
so a busy node with a large model sent each upload as ten requests with `k = 3`.

### One rule and one writer

Both fragment headers already had the same 40 bytes, so they became one type without a format change. `storage/quorum` now writes payloads and blobs.
With a quarter of the voters unreachable it waits for `k` plus a minority, instead of one more. Only unreachable voters count, not slow or failing ones.

The extra storage node had a second purpose, which was not foreseen: it made the removal of one voter safe for data that was written after the preparation.
`models/fences` finds that loss once it models fragments. A removal now repeats the flush and the blob check before it succeeds.

### Method

12 VMs of 4 cores, 1.4 million parameters, new connections, 50 groups, under 500,000 known clients. A temporary build switched variants every 5 s on all nodes,
in one verified run for each block of rows. These VMs were 58% busy at 667/s, and lost 3 to 8% of their time to other tenants. **Only medians and payload bytes are reliable**:
two identical variants had a p99 of 448 and 532 ms, and a backlog carries over into the next variant. Release 0.2.0 itself was not measured on them in a steady state.

| Load | Variant | p50, ms | p99, ms | Payload writes of a node, MB/s |
|---|---|---|---|---|
| 5 down, 400/s | The rule of 0.2.0 | 322 | 835 | 68 |
| | Exactly a minority | 151, 160 | 448, 532 | 44, 36 |
| | **And the load predicate** | 196 | 450 | 35 |
| | And a pause of 36 ms or 256 KiB | 128 | 294 | 39 |
| 667/s | Always light, as in 0.2.0 | 113 | 264 | 37 |
| | `k = 5`, with a pause in proportion to the concurrent uploads | 113 | 268 | 23 |
| | **`k = 5`, with a pause of 20 ms** | 119 | 317 | 23 |
| 667/s, with evaluations | Always light | 117 | | 41 |
| | A pause of 20 ms; of 40 ms | 126; 122 | | 25; 28 |
| | 40 ms, and Raft paced by the same predicate | 148 | | 28 |
| 1,334/s, Raft paced | Always light | 536 | Seconds | 81 |
| | 20 ms and half the Raft interval; 40 ms | 296; 211 | Seconds | 61; 55 |
| 1,334/s, with evaluations | Proportional; 20 ms; 40 ms and Raft paced | 376; 275; 285 | Seconds | |

- Pacing Raft by bytes cost 25 ms at 667/s and saved no measurable CPU time, so Raft is still paced by requests. Commit `f549fa3` has that design.
- The fixed pause gains nothing at 667/s, and may raise the p99. It stays for its gain near saturation. A longer one with nodes down looks promising in its one run, and was not repeated.
- Asking the spare storage node for every upload gained nothing: 147 against 145 ms. It is asked at once only while a storage node lags, which was tested in simulated time only.
- Peers sent about 770 KB for a check-in at 667/s and 540 KB at 1,334/s. Fragments are 350 KB of that, and the epoch is the rest.
- **1,334/s was not sustained.** The VMs were 75% busy, almost half of that outside the process, and epochs grew to 20 s.

One run at 667/s without evaluations killed more and more processes. The figures are those of its windows of 30 s.

| Down | Acknowledged, a second | p99, ms |
|---|---|---|
| None | All | 288, 266 |
| The leader, from its loss | All | 475, 329 |
| 2 | All | 419, 493 |
| 4 | All | 1,064, 847, 1,179, 974 |
| 5 | All for a minute, then 539 and 447, as epochs grew to 25 s | 1,589, 1,900, then retries |

A follower's election clock now runs four times as fast while the leader is unreachable. In simulated time, 100 exits of the leader and 4 more nodes
stopped writes for 0.18 s at the median instead of 0.66. A silent loss still takes the whole timeout.

### CPU time

Decoding packed deltas was 31% of a node at 1,334/s. Decoding them in scaled runs, and summing a slice group by group, together made it 22%.

| `BenchmarkPacked`, µs, on a shared machine | Before | After |
|---|---|---|
| Add to a sum | 862 / 695 / 916 | 372 / 319 / 393 |
| Validate | 614 / 588 / 557 | 421 / 379 / 277 |
| Sketch | 626 / 490 / 646 | 457 / 463 / 440 |

A node also packs a released model before its first request. That gain was not measured by itself.

With 50,000 parameters, 12 nodes on one quiet machine and 3,000 new connections a second, a check-in took 5,993 / 5,873 / 5,888 µs of the nodes' CPU time in 0.2.0,
and 5,044 / 4,885 / 4,717 after these and all other changes since. Reads and writes fell from 70 / 84 / 87 to 50. On the VMs, in single runs, 79% of 5,000 new connections
a second were on time (from 96 groups), and 88% of 10,000 packed check-ins on pooled connections. 6,667 and 13,334 exceeded their capacity.
