# The aggregator

## Problem

In 0.2.0 the weights, the clipping and the release condition were spread over three packages, and corrected one another after the fact.
The tests of `engine/buffer_test.go`, run on both versions:

| Fault | 0.2.0 | Now | Mechanism |
|---|---|---|---|
| A published coefficient of 0.2, after eight deltas of 0.01; of 1e-22 | 0.00072; 7e-44 | 0.2 | Unit norms until the typical norm is known; later deltas are scaled up instead of earlier ones down |
| A late delta of 1e5 after a rollback, relative to an honest one | 10 | Below 1e-4 | The same unit norms |
| The group's own error after 12 deltas times 1e5 | 0.046 to 96 | Below 0.066 | The typical norm rises at a bounded rate |
| Delay by a first update, with 200 active clients of 20,000; with 8 | 15,001; 887 | 52; 17 | Weights are raised to a mean of 1/6 |
| Share of a client with its own rows in a served change | 0.986 | At most 0.4 | Row norms for each slot, and a cap on the amplification |
| One update beside four discarded payloads | Released | Buffered | The buffer is committed from the sums, not from the plan |

Together these changed the mean gap, in process with seed 1, from 0.043 to 0.044 (`dialects`), 0.076 to 0.074 (`languages`), and nightly from 0.060 to 0.060 and 0.179 to 0.186.
I did not separate the last figure by mechanism.

## Options that I rejected without a run

- **A clipping limit from the whole task.** With two groups, one that sends tiny deltas would freeze the other. A converged group's deltas are also far smaller than a new group's.
- **Scaling the whole buffer by the median at its release.** The working model would be final, but tiny deltas would still erase earlier ones from the served model.
- **An active client count in the ledger.** A count over a period adapts only after that period, and a mean gap lets one very busy client set it. Neither helps a small group of busy clients with one newcomer.
  The cost of the choice made: a group whose 15 latest clients are all busy looks like one with departed clients, and the support and the centroids still use the ledger's balance.
- **Postponing a release whose step is dominated.** Near an optimum the deltas of the same few clients cancel, so it would never be released.

## What failed

| Attempt | Result |
|---|---|
| The plain mean of the recent weights | The first update itself held the mean up: delays of 67 and 306. The largest weight is now left out. |
| Lowering only the rows of each dominant client, in turn | With two clients that dominate different rows it overshot until every factor was 0. `verify` lost 7 acknowledged updates in 1 of 17 schedules. One cap always has a feasible value, and gave the same mean gaps. |
| Migrating a buffer of 0.2.0 by reading it | During a rolling upgrade every node would read every buffer at every version. The row sums are now estimated on demand. |

## What 150 histories still found

| Seed | Symptom | Cause | Correction |
|---|---|---|---|
| 63 | A share of 0.54 | The slots add a client's deltas as parallel. If they are not, its slot is too large, and hides another client | `ParallelSums` holds the cross terms, so both limits are also checked without them. The release condition then uses the measured sum, so parallel deltas cause no delay |
| 113 | 0.43 | With tiny deltas, the change of the trained parameters was lost in their rounding, and that of a zero parameter was not | The change is measured after rounding |
| 90, after those | 0.41 | Lowering a row changed how it cancels with the momentum | The limit is applied until it holds |
| 68 | An honest group's loss rose by 0.022 | Not its own step, as I had assumed. The row limit cut that step to a tenth, so the step size grew to 16, and the uncut target then justified copying 8 times as much from the prior | The target is taken within the row limit. That also ends seed 416, where a small group's loss rose from 0.19 to 1.48 |
| | Repeated erasure gave a client a new slot each time | | The ledger marks the updates of a client that was ever erased. It continues the largest erased slot, which bounds its total and links it to no group |

I rejected one shared identity for all erased clients, since a group whose clients were all erased would never release again.
A tag from the erasure's epoch would link the client to its group, and a second erasure would replace it.

## Limits

On nightly `languages`, in process with seed 1, these changed the mean and worst gap from 0.184 and 0.525 to 0.183 and 0.524; without loss reports, from 0.185 and 0.398 to 0.187 and 0.418.

With `-histories 500` at commit `3df2819`, no release exceeds the share. Nine histories fail otherwise, eight of which failed before. In seven, one release of updates
from bases far behind the model, mostly a small group's old buffer after a merge, raises the loss by 0.02 to 0.065. In one, a small group follows a worse prediction, and in one a group buffers 186 updates.
No client reports losses in that test, so no trial holds those candidates.

Deltas between parallel and orthogonal are not measured row by row. A client that is erased, returns in another group, and is merged back counts twice in that buffer.
A migrated buffer does not record who used which row, so only the plain release condition protects its clients.
