# The cost of an epoch

An epoch sends each changed model to every node, and one partial sum for each seed from every ingress. With 200 groups that is
about 80 MB each way for each node, however few updates the epoch holds. At a 2 s interval that is a fifth of what a VM can move.

Two changes were made together, from this calculation, and were not measured apart:

- An owner advances 512 KiB of vectors at a time instead of 4 MiB, so that 6 MB are in flight to a node instead of 44.
- The interval stretches to five times the last epoch's duration, up to 6 s. A small cluster keeps its 2 s. At 6,000 check-ins
  a second, epochs took 1.2 s and the apply lag p99 was 7 s.

The stretch had a fault: once epochs took longer than 6 s the leader sealed at once, so a follower's flush, backup or rejoin never got its turn.
The leader now always leaves a gap. The remaining bursts were removed by pacing; see `scale.md`.

## 200 groups

A node's share of an epoch hardly depends on the node count, so three local nodes were profiled: 900 check-ins a second, 256 groups, the interval
at its maximum, old and new alternately. The figures are CPU seconds of all nodes in 24 s. The machine was shared, and the totals show only that.

| | Before | After |
|---|---|---|
| Competition | 5.2 / 4.9 / 5.1 | 4.4 / 3.9 / 3.8 |
| Partial sums, blobs and served bodies, without the network and the disk | 3.1 / 2.4 / 3.2 | 2.7 / 2.1 / 2.5 |
| Reads of client records (`client-table.md`) | 5.0 / 4.0 / 4.3 | 1.8 / 1.5 / 2.2 |
| Total | 78 / 54 / 60 | 70 / 60 / 77 |
| Acknowledgment p99, ms | 244 / 230 / 191 | 194 / 146 / 100 |
| Apply lag p99, s | 10.2 / 10.2 / 10.1 | 12.5 / 12.2 / 11.9 |

- The competition multiplies integers; see `vector-kernels.md`.
- Partial sums lost two of their four copies, and the interval stretches up to 8 s, which saves a quarter of the epochs' bytes. The second row has both changes.
- A chunk is 256 KiB, which is one model of 50,000 parameters. That halves an owner's burst to 2.4 MB on 12 nodes. Loopback cannot show its effect.

Encoding 200 models for download was a wrong suspect: it is 0.5% of a node's CPU. The main cost is the bytes, by calculation 8% of a node's traffic
at 7,000 check-ins a second. Two ways to cut them were rejected. Partial sums in 16 bits would round acknowledged updates. Sending blobs to a majority only
saves nothing, because every node serves every model.

## The memory of partial sums

A worker held a float32 model for every group of its slice. It now holds 64 MiB of them, for the groups that it meets first, which tend to be the busiest.
For the others it keeps the update indexes, and reads those payloads again when the owner asks. 200 groups of 50,000 parameters stay under the limit.
If the second read finds a payload gone, the worker drops the slice, because its tally would otherwise never let an operator discard that update.
The fault tests also passed once with a limit of 0.

| 1.4 million parameters, 256 groups, 40 check-ins a second, 8 s interval | Before | After |
|---|---|---|
| Highest peak memory of the three nodes, GB | 3.9 / 2.8 / 3.7 | 2.3 / 2.2 / 2.9 |
| Apply lag p99, s | 30 / 15 / 25 | 21 / 21 / 33 |

Both miss the 15 s at that size. The three nodes shared one busy disk, and the spread hides whether the second read lengthens an epoch.
