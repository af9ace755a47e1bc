# Exact speed-ups of packing, sketches and replies

## Problem

The aims for one check-in on 12 nodes were 1.68 ms of CPU time for *small*, 10.5 for *medium* and 37 for *large* (see [flush-interval.md](flush-interval.md)).
The nodes took 2.98, 13.2 and 50.5. Only the large profile had a peak: 10.3 ms in packing models and differences, and 2.6 in the sketch.
No change could alter a stored byte or a learning result. **Small and large still miss their aims. Medium met it in one run.**

## Method

Twelve nodes and the generator of 0.3.1 shared ten cores of a machine with a load average of 40 to 230, under `perf record -C`. Every run was verified.
The runs are cold starts, and a large one has 3 to 5 epochs in its window, so it may not cover three releases of every group. 0.3.1 was not timed again.

## Result

| Case | Without these changes, ms | With them, ms | p99 without, ms | p99 with, ms |
|---|---|---|---|---|
| Large; three alternate pairs on one commit | 43.5, 40.5, 45.5 | 43.5, 36.3, 42.2 | 365, 508, 446 | 1,024, 545, 623 |
| Large; intermediate commits | | 38.0, 39.6, 39.4 | | 455, 1,507, 1,974 |
| Medium; one run each, a few commits apart, before the change to replies | 10.9 | 10.3 | 1,368 | 1,655 |
| Small; one run | 2.78 | Not run | 1,008 | |

Most of the fall from 50.5 and 13.2 is not from these changes: epochs stretched to 8 s again, so there are fewer releases and differences.
Large runs differ in their groups (6 to 9) and downloads (2.4 to 4.9 MB a check-in), which move the total as much as the changes do.

**The p99 of large was higher with the changes in all three pairs, and the cause was not found.** Its tail is in downloads, in bursts,
while the mean time of a download in the handler was 9 to 17 ms. Those runs also downloaded more. No medium or large run met 250 ms on this machine.

## Each change by itself

Profile rows are for a large check-in. Microbenchmarks are `BenchmarkPacked` (1.4 million parameters) and `BenchmarkUpload` (6.4 million), and vary by 30%.

| Change | Gain |
|---|---|
| Vector kernels for rounding and subtracting blocks; a multiplication encodes a byte's digits, and a table decodes them | A whole model: 8.0 to 5.4 ms. `SubtractBlocks`: 0.36 to 0.86 ms before, 0.10 to 0.20 after |
| One estimate of a block's step, without `Frexp`; four table lookups in each iteration | A whole model: 5.4 to 4.9 ms, which is within the noise |
| A weak pointer keeps the last decoded base. In one log, over half of the differences had the base of the one before | Such a difference: 16 to 7.3 ms |
| A trial point streams its target through vector kernels | Allocates one model less. The profiles do not show the gain apart from the number of points |
| The sketch lists the sampled blocks before it visits them | 2.6 to 2.4 ms |
| A vector kernel lists the blocks of each packing; a term has 6 bytes instead of 8 | The sketch: 2.4 to 2.0 ms. In medium both together: 0.70 to 0.52 |
| A reply of 16 KiB or more is not copied into its frame | 0.35 to 0.01 ms |

A block's step is defined by float64 sums in index order, and clients hold bases that were rounded so. The float32 sums therefore decide only when their error interval
gives one power of two. Otherwise the ordered sums are computed.

## What failed

- The guess was that closures and divisions were most of the sketch. Removing them gave 6%: in a node the terms come from memory, and the prefetches stall.
- A first comparison showed validation slower by half, although its code had not changed. Longer runs gave 0.59 and 0.61 ms.

## Other aims

| Aim | Measured |
|---|---|
| A p99 under 50 ms at 30 small check-ins a second | 53 and 35 ms. With a timer slack of 49 µs: 40 ms, and 29% more CPU time. 0.3.1: 71 ms. Each is under 700 check-ins, and nothing was changed for it |
| A deferred check-in under 0.3 ms | 0.47 ms, under `perf`. Computed from its profile: Ed25519 0.09, the token's JSON 0.05, the answer 0.1, and the rest HTTP and wake-ups. Nothing was changed |

## What remains

- Small has no function above 5%. Its aim needs fewer Raft rounds and messages, which cost latency.
- A large check-in spends 3 to 3.8 ms in AES-GCM, and 2.3 in page faults.
- On separate machines at 667 uploads of 0.8 MB a second, Zstandard's encoder takes 13% of a node, and a deferred payload is decompressed twice (6%).
  Our own encoder of literal blocks might save 8% (computed). It was not built, because its defects would corrupt acknowledged payloads.
