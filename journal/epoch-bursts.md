# An epoch's bursts, and the tail latency

## Problem

At 667 check-ins a second of 1.4 million parameters the p99 was 222 to 295 ms, and with 50,000 parameters one run had 365 ms where 0.2.0 had 217.
In both the median rose for two or three seconds of every epoch.

## Method

12 VMs of 4 cores and 6 for the load, with under 300,000 known clients. A temporary build timed each stage of a request, every node's metrics were read each second,
and variants were switched on all nodes at once. Windows are 48 to 72 s for the large model and 28 s for the small one, in one run, so a p99 rests on a few epochs.
**Differences under about a quarter are noise.** One or two VMs lost 15 to 20% of their time to other tenants.

## Findings

- A median check-in of about 100 ms spends 11 on the linearizable read, 2 on validation, 30 on its fragments and 17 on `Accept`. The rest is the handshake, the transfers and the client.
- The worst seconds were those of the partial sums. Each worker obeyed its own rate limit, but eleven of them answered one owner at once.
  Fragment calls of single nodes then took 120 to 150 ms instead of 13, and every upload waits for nearly every node.
- The next worst followed each publication, when all nodes summed their slices and encoded the new models and trial points together.
- **The regression at 50,000 parameters did not repeat.** At 6,667 a second 0.2.0 had a p99 of 227 ms and 2.65 ms of CPU time, and `564b8a7` had 240 and 2.71.
  Its seconds ranged from 113 to 334 ms with the epoch, whose steps lasted 2.8 s instead of 1.7. The earlier runs of 10 s held two epochs each, which is the likely cause of their difference.

## Changes

p99 in ms. Each row adds to the previous one.

| Variant | 1.4 million, 667/s | Its epoch, s | 50,000, 6,667/s | Its epoch, s |
|---|---|---|---|---|
| With [fewer bytes](peer-bytes.md) and the kernels below | 330 | 7.6 | | |
| An owner spreads its requests over 3.5 s | 379 | 8.8 | 307 | 3.1 |
| A loaded node sends from 16 MiB/s, not 48. Whole models keep a rate of their own | 246 | 8.8 | 279 | 4.6 |
| A worker pauses after each 2 ms of summation | 238 | 9.4 | 225 | 7.3 |

So the second row gained nothing by itself in a healthy cluster. With 4 nodes down it gave 358 against 467, in windows of 24 s. The third was also tried without the second, on other VMs: 293 against 334.
At 50,000 parameters the third row slowed whole models too, and the figures are those of five of the six load machines, so that run is not verified.

**The cost is a later publication.** So the final code spreads a node's bytes over 5 s where this run used 6, and a worker pauses for at most 1.5 s.

Four more changes were not measured apart. Released groups go first. A node encodes one difference of models at a time, and the difference of a served model from itself without rounding it.
The collection of payloads releases its mutex after each 4,096 records.

### Kernels

A packed delta touches a third of the rows at random, so adding it waited for memory. The decoder now finds 64 blocks ahead and prefetches. Shares of a node's profile on the VMs, in different runs:

| | Before | After |
|---|---|---|
| Add to a sum, with the row norms in one kernel | 9.6% | 4.3% |
| Sketch | 5.5% | 3.6% |
| Validate, in stored order | 3.2% | 1.8% |

With 50,000 parameters and 50 groups on one node, scoring every substitute model took 5.3% of the CPU time. Quantized bounds made it 1.1%.

### A silent leader

A leader that lost power was replaced after 0.7 s. A follower that has heard from it continuously now speeds up its election clock after 0.25 s of silence.
An idle cluster and a candidate keep the whole timeout, so the tolerated round trip is unchanged. A busy leader that pauses for 0.35 to 0.6 s now loses its term.

## What failed

| Attempt | Result |
|---|---|
| The leader flushes half as often, and a follower holds its heartbeat response until its append is synced | 9% fewer packets. The median went from 100 to 104 ms |
| `k = 4` on the same 11 storage nodes, so that the slowest is not waited for | Fragments took 24 ms instead of 32, and the median was 96, for 60 KB more. The median second's p99 was the same |
| No linearizable read, as a bound on any cheaper one | The median fell by about 10 ms |
| Undoing, at 50,000 parameters, each of three changes since 0.2.0: the leader's load meter, the hedge for a lagging node, the fixed pause | Inconclusive: the variants' period of 5 s matched the epoch's. None stood out |

**The CPU time at 50,000 parameters is not below that of 0.2.0.** On one machine, 12 nodes at 6,667 a second took 2.60 / 2.63 / 2.60 ms for a check-in at `17e62f9`, against 2.76 / 2.55 / 2.56.
The profile is flat: token signatures 6%, the log's application 7%, and no other function of this project above 4%. The repeated scans of the engine, which were the first suspect, took 0.3%.
On the VMs the final code took 2.75 ms against 2.56 and 2.64, and its median latency was 14 ms higher.

## The final run

[performance.md](../docs/performance.md) has its figures. The earlier ones were from commit `90cce2a` on three other clusters, with downloads of 739 KB instead of 634 to 700,
so **how much of the difference is due to the VMs is unknown**.

| p99, ms | Before | After | Target |
|---|---|---|---|
| Healthy | 222 / 291 / 295 | 167 | 250 |
| A follower lost | 272 / 334 / 365 | 180 | 250 |
| 2 down | 362 / 387 / 336 | 264 | 250 |
| A slow disk | 700 / 291 / 281 | 3,162 | 250 |
| The leader lost | 696 / 795 / 569 | 259 | 400 |
| 4 down: before for 10 minutes and their return, now for 72 s | 469 / 1,376 / 590 | 342 | 500 |
| 5 down: the same, now for 70 s | 635 / 2,507 / 926 | 291, and 623 in their return | 1,000 |
| 1,334 a second | 725 / 725 | 453 | 250 |
| Healthy apply lag, s | 15 / 16 / 15 | 21 | 15 |

The slow disk exposed a fault that the longer epochs made likely. Its node was an owner, and the step's timeout is twice the last epoch plus 6 s. With the second attempt the epoch passed
the 30 s at which all nodes refuse uploads. The first attempt now cancels the call of an owner that reports a lag. That was tested in simulated time only.

A second run at 50,000 parameters never started, because the script stopped the nodes too early.

## What remains

- A payload sync takes 1 to 2 ms just after a publication and 3 to 5 ms later in the epoch. The likely cause is that an empty segment can be overwritten for only 4 s, so that a longer epoch
  also allocates blocks. It would explain 2.2 ms against 0.2.0's 1.4 and 1.7 at 50,000 parameters. Keeping spares longer would delay the erasure of payloads.
- The first seconds of load on an idle cluster are slow. Encoding models was 15% of a node then, against 5% later, which was not followed up.
