# The benchmark's load for many large models

## Problem

`acfl bench` started cold, so a run had no snapshots, checkpoints, old bases or stale updates. Its clients decoded each release
into a shared model: 25.6 MB for each of 240 groups of 6.4 million parameters. It could not report freshness or discovery.
All figures are single runs on a shared 32-core machine.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Cheap clients | A second, raw HTTP client; stub bodies in the transport; an option of the library | `Options.DiscardModels`, three lines. The library's retries and failover stay under test |
| Delta size | Decaying dense rows; sparse rows by word frequency | Sparse rows, calibrated against the real encoder. 798 KB at 6.4 million parameters, 4.15 MB at 33.5 million |
| Getting all groups | Wait for the reviewer (120 s for 95% of 240); let each community claim an unused initial seed | Claims: 240 groups in 3 s with a small model |
| Stale updates | Hold uploads for hours; keep tickets from the aging | Tickets, 100 a group on average. A long run reuses them, so their updates get a low balance |
| Known clients | Extend the aged task's backup; restore first and age afterwards | Restore first, since that backup is one model. 20 million clients took about 75 s on one node |
| Recovery | The group of each client's last check-in; a census of current groups | A census. A last check-in can precede the split that gave the community its group |
| Freshness | Receipt epochs; each group's applied and unreleased counts | Counts, read once a version. They hold when a group skips epochs. Each read makes a node project all centroids |

## Wrong guesses

- Pausing the reviewer and setting `spare_seeds` to 0 at once left the spares in place, since only a review removes them.
  They won communities, and 4 of 6 got a group. The aging now waits for their removal before it pauses.
- Smaller deltas should move a model less. But random deltas never reverse the movement, so the step size grows until the trust region binds.
  Only deltas so small that the step size cannot catch up within the aging change the sizes (1 million parameters, bits a parameter):

  | Deviation of a rare row | Step size after aging | Whole model | From a day-old base | From a week-old base |
  |---|---|---|---|---|
  | 0.008 (one group) | 1.5 to 24 | 3.7 | 2.1 | 2.7 |
  | 0.003 | 4 to 51 | 3.4 to 3.5 | 1.4 to 2.9 | 2.1 to 3.0 |
  | 0.0004 (chosen) | 6.5 | 2.8 to 3.2 | 1.4 to 1.5 | 1.8 to 2.1 |

  A real LSTM has 3.5 whole, and 0.9 to 2.3 from bases of a few hours. No real model of a day's or a week's age was measured.
  The step size keeps growing under load: after 40 s of releases every few seconds, the day-old difference took about 2 bits.
- A loss that is equal under the runner-up's model would tell the reviewer that a trained group gains nothing. So aged runs report a worse one.

## Baseline

`scripts/measure-load` with its defaults (12 nodes on 10 cores, 8 groups of 6.4 million, 22 uploads a second), before the redesign for many large models:

| Figure | Value |
|---|---|
| Aging | 167 s |
| p99 of a check-in; without a model | 1,819 ms; 238 ms |
| p99 from a receipt to the candidate | At least 36 s; 548 of 982 updates were unreleased after 45 s |
| A returning check-in, with evaluations; a first one | 2.5 MB; 24.9 MB |
| For each upload | 322 ms of CPU, 10.6 MB between peers |
| Each node | 10.8 to 12.0 times groups × model bytes of disk, 2.1 to 2.8 GB of memory |
| The generator | 0.31 cores. With 33.5 million parameters it peaked at 3.1 GB, in a build with that limit |

At this rate the task samples far more than 2.5% of its clients, since it asks at least 4 a second.
