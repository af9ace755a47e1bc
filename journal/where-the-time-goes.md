# Where the time goes at the target

**Questions that one machine cannot answer.** The target needs about 50 cores and 150 GB, and its tail comes from machines that differ.

1. In an epoch and in a check-in at full size, what do the machines compute and wait for, and why are the last ones last?
2. What binds beyond the target: with more load, with starved machines, and with 24 nodes?
3. Does the release keep its promises through real power losses, and the target through a backup, a lost zone and its rebuild?

The smallest cluster for them has the target's 12 nodes of 8 cores, and 6 load machines. Further machines are added only for the 24 nodes.
A fourth question, left by [the overload runs](overload.md), used nine of the load machines before they were given back.

## Method

[docs/performance.md](../docs/performance.md) has the machines and the load. A node logs the phases of work that takes over 3 s (`internal/epoch/timing.go`); the measured builds logged from 0.2 s.
The machines' shares come from `/proc`, and cover the whole window, not only the time up to 90%. A request's waits come from sampled goroutine stacks, divided by the rate.
**Every case is one run, and other tenants took up to 5 of a machine's 8 cores, differently in each.** "Starved" means over 1.5 of them.

## The table

The target with all nodes up, at `9d14f684`, before any change: 664 uploads a second, and 14 epochs.

| What | Measured | Limit | Half done, 90%, last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| A check-in with its upload | p50 245 ms, p99 999 | 64 ms (1) | | Waits, ms: fragments 46, the body's arrival 44, the ledger's commit 34, the read 8. Computing 20. About 90 remain for the handshake and the download | The download's p99 was 614 ms, and the upload's 442. Not traced further |
| A check-in without a model | p50 17 ms, p99 119 | | | The linearizable read, 8 ms | |
| An epoch | 8.1 s | 1.7 s (2) | | | |
| 1. Workers sum | 1.0 s | | 0.55, 0.83, 0.98 s | Computing | No node stood out |
| 2. Owners step | 6.7 s | | 3.3, 5.2, 6.7 s | Waiting for partial sums 54%, computing 25%, waiting for blob writes 21% | A slower machine: the two that lost 2.2 cores were last in 9 of 14. The last step computed for 1.8 s instead of 1.1, and waited 3.7 s for sums instead of 2.4 |
| 3. The leader publishes | 0.4 s | | | | |
| The cluster's rate | 828 a second, with 1,000 offered | 1,540 (3) | | At 667: the node computes 27%, the kernel and the tunnel 16%, other tenants 13%, disk waits 3%, idle 40%. Links 43% busy, disks 39% | |

1. Round trips of 2 ms to the phone and 10 between zones: the handshake 4, the check-in and its read 19, the download 5, the upload 4, the fragments 14 and the commit 18.
2. An epoch sent 315 MB from each node, which takes 1.2 s on what the phones leave of a link of 390 MB/s. One step then takes 0.5 s on an idle machine.
3. A node sent 169 MB/s, and used 3.45 of 8 cores. Both give about that rate, for this design's bytes and instructions.

**The machines mostly wait.** No worker needed 0.2 s for a reply, so the wait for sums is their transfer. About 172 MB a node in 2.3 s matches the [pacer](flush-interval.md), which yields the links to the phones.
At the target that is harmless: 99% of the updates reached their candidate in 162 s, of 600 allowed.

## The hard cases

Phases are the means of successful attempts, as half done, 90% and last. A step's parts are sums, computing and writes.

| Case | Commit | Uploads a second | Starved nodes | Period, s | Sum, s | Step, s | A step's parts, s |
|---|---|---|---|---|---|---|---|
| The target | `9d14f684` | 664 | 3 of 12 | 8.5 | 0.6, 0.8, 1.0 | 3.3, 5.2, 6.7 | 2.4, 1.1, 0.9 |
| The same after the changes | `13274bfc` | 665 | 2 of 12 | 9.0 | 0.7, 0.9, 1.2 | 3.7, 5.5, 6.7 | 2.1, 1.3, 0.9 |
| 1,000 offered | `9d14f684` | 828 | 2 of 12 | 16.5 | 0.9, 1.5, 2.1 | 4.1, 7.1, 8.8 | 4.0, 1.4, 1.3 |
| A zone's rebuild, during a backup | `697abe68` | 603 | 3 of 12 | 28 | 4.8, 6.3, 6.9 | 10.2, 13.5, 16.0 | 5.6, 4.0, 1.7 |
| 24 nodes, 1,200 offered | `13274bfc` | 927 | 8 of 24 | 30 | 1.2, 1.8, 2.2 | 4.6, 9.0, 12.0 | 4.8, 2.9, 1.7 |

With 24 nodes about half of the period was failed attempts: 6 failed in its last 4 epochs, each for a node that lagged, failed a fetch or was excluded for its links.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| The owners rebuild an absent ingress's updates, instead of one substitute | `bfb49c8d` | With one ingress absent, summing took 7.1 and 6.6 s for 10,000 updates before. Afterwards, with 11 owners, it took 1.6 to 2.9 s for 8,000 to 13,000. Not all of those had an absent ingress, so that comparison is loose. With a zone down there was no gain |
| A failed owner is excluded for 8 epochs instead of 10 s | `bfb49c8d`, `fd9dc76c` | Not measured alone. Before, one starved node failed 3 of 4 consecutive epochs. It leaves fewer owners, with colder caches |
| An epoch that holds most updates limits uploads only beyond 30 s | `4242682d` | Not measured alone. Before, the limit fell to 303 a second after an epoch of only 1,439 updates. Its cost is a larger backlog, of up to 58,000 |
| A repeated link check excludes no further node | `697abe68` | Not measured alone. Before, successive checks excluded 5 different sets of busy nodes in 100 s |
| A pacer's headroom of 128 MiB/s instead of 48, for 100 s | Not kept | The wait for sums fell from 3.8 to 2.7 s, but two nodes lagged, and the median second's p99 rose from 1.1 to 1.3 s |

**Together they show no gain above the noise.** Each run below began with a restart of all nodes. With 12 nodes a zone was killed after 150 s, and the rate is that of the next 130 s.

| Order | Code | 12 nodes, a zone down | Starved, of 8 | 24 nodes at 1,200 | Starved, of 24 |
|---|---|---|---|---|---|
| 1 | Before | 665 | 0 | 807 | 9 |
| 2 | After | 480 | 2 | 927 | 8 |
| 3 | After | 467 | 2 | | |
| 4 | Before | 508 | 2 | | |

Starvation explains more than the code does, and a small loss with a zone down is not excluded. In runs 2 to 4 the zone was also still catching up from the previous run.
Run 1 on 24 nodes is not verified: I cut its drain to 15 s, which left 3,817 uploads without an answer. In all others acknowledged equalled applied.
With only the first two changes, 1,000 offered just after a restart gave 610 a second, with three starved nodes.

**Wrong guesses.** I had blamed the barrier, and planned to publish only the finished groups. But the time from 90% to the last owner is at most a fifth of an epoch, and an update also moves other groups' seeds, so that was not built.
I also expected the owners to wait for the workers' arithmetic, and they waited for the transfer.

## The target through all faults, at `697abe68`

All 846,159 acknowledged updates were applied. The mean was 587 a second, at a p99 of 50 s, so **the target is missed under faults**.

| Seconds | Case | Uploads a second | Median second's p99, s |
|---|---|---|---|
| 0 to 120 | A minute after a restart of all nodes | 566 | 7.8 |
| 120 to 200 | All up | 665 | 1.1 |
| 330 to 500 | A [backup](backup-without-backlog.md) starts | 668 | 1.0 |
| 500 to 640 | A zone is destroyed, and two of the other 8 lose 5 and 3 cores | 298 | 56 |
| 640 to 1,440 | It is rebuilt | 603 | 11 |

The backup had 39 GB and took 19 minutes. The zone was rebuilt between 11 and 14.5 minutes after its start, of which the last had no load. Disks reached 22.1 GB.

At `13274bfc`, with all up and after 90 s of warm-up, a check-in had a p50 of 311 ms and a p99 of 1.5 s. With five nodes killed and 725 asks a second that obeyed deferrals, 376 were acknowledged at a p99 of 1.5 s, with 75 refusals.
So a fleet that obeys deferrals has a far lower latency with 7 nodes than one that ignores them had with 8.

## What stands in the way

**An epoch steps at most 24 groups, and all 240 must step every 5 minutes.** That takes 0.8 steps a second, so from a period of 30 s nothing is left for the large groups.
Their updates then outgrow the payload caches (27,000), and are fetched again from fragments: 186 MB/s instead of 50. Summing takes 10 to 13 s instead of 1, which keeps the period long.
Every change of the owners adds to it, since a step with cold vectors computes and fetches for 4 s instead of 1.1. Through all that the nodes had 3 idle cores, and their links were half used.

So the limit is the coordination, not the hardware. The next design should let each group step and commit by itself, so that transfers, arithmetic and writes overlap, and one node delays only its own groups.
It needs the seeds' movement to be separated from the models' steps. A comparison also needs machines without other tenants, or injected starvation.
