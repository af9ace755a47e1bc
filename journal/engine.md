# One engine, and the upgrade to it

## Problem

The epoch driver and the in-process backend each had their own accumulation, step, release and edits. Only the cluster had checkpoints and rollbacks,
so the simulator could not reproduce faults that need an operator. A group could hold exactly two vectors, and an adaptive optimizer needs more.

## Vectors

| Option | Outcome |
|---|---|
| A type parameter for the reference, with a store that reads and adds, as `grouping.Models` had | Not built. The parameter would spread to every type, and the leader would go on hashing every intermediate merge only to drop it |
| An interface with one read method; the engine computes plain slices, and the catalog stores those that the final state refers to | Chosen. The simulator needs no store at all |

On `dialects` in one process, the report has the same events and groups before and after, and the same mean loss to eight digits (4.1353863).
The rest is summation order: the backend used to add each delta to the model, and now sums first, as a node does.

## Rolling upgrade from 0.1.x

A node of 0.1.x keeps unknown protobuf fields, so its state hash would agree. But it would collect the blobs of named vectors,
and as a worker or owner it would derive other coefficients from the same records.

| Option | Outcome |
|---|---|
| Raise the peer protocol version | Not built. Safe and one line, but the documented procedure would hang at the first node, and 12 nodes have no quorum at 6 and 6 |
| Hide the vectors in fields that 0.1.x retains, such as checkpoints | Not built. An old leader would serve the plain sum and leave the optimizer's state stale |
| Keep the old rule until every node is upgraded | Not built. Two learning rules in one binary |
| Rename the epoch methods, give catalogs ledger format 2, and pass the leadership to old nodes while there are any | Chosen. The first two give safety, and the third only availability |

The cost is that the last old node computes whole epochs alone. That was not measured at full load.

Five local nodes were upgraded from 0.1.1 in turn, 8 s apart, under `acfl verify --operator-dir` at 100 check-ins a second with operator merges and splits. One run each:

| Run | Acknowledged | Violations | Longest gap in acknowledgments |
|---|---|---|---|
| All five in turn | 7,500 of 7,500 | 0 | 0.61 s |
| One node down throughout; it returns as 0.1.1, stops at the first catalog of format 2, and is upgraded | 7,500 of 7,500 | 0 | 0.62 s |

## Rolling upgrade from 0.2.0

The gate above kept two plans out of one epoch, but said nothing of what an upgraded ingress may accept. One accepted a NaN loss, which the old workers could not parse, and the epochs stopped.

| Option | Outcome |
|---|---|
| Upgraded nodes refuse all uploads until the format rises | Safe, but the last old node would take all traffic. Used only for a ledger of format 1, where it lasts until the first epoch after a full restart |
| Each node announces its release through the ledger | Not built. An old replica stops at a command that it does not know |
| One predicate on the ledger's stored format, `View.IsFormatActive`, at each place that accepts or writes something new | Chosen. It is deterministic inside `Apply`, and a stale view errs on the safe side |

The predicate is only as good as its call sites, so the upgrade is run against the released binary.
Five local nodes were upgraded in turn under `acfl verify` at 100 check-ins a second:

| Run | Acknowledged | Violations | Longest gap in acknowledgments |
|---|---|---|---|
| All five in turn (2 runs) | 8,500 of 8,500 | 0 | 0.20 s |
| One node down throughout; it returns as 0.2.0, stops, and is upgraded | 7,000 of 7,000 | 0 | 0.20 s |
| Four nodes are upgraded and go back to 0.2.0; then all are upgraded | 12,600 of 12,600 | 0 | 0.20 s |

## Rollbacks

**Discarded bases.** Raising the absorbed mass at a rollback would make every earlier ticket stale, valid ones too, and would not reach a child of a later split, whose mass starts at 0.
So a seed stores the version ranges that its rollbacks discarded, folds pass them on, and a plan looks up each update's base group and version in the ranges of all seeds.
Discounting the weight alone is not enough: weights are relative, so an epoch of only such updates would still take a full step.

**Merges that a split already undid.** Lineage does not tell which clients a split took, so the rollback compares the saved centroids with the live ones.
The child of a split can be either side of the merge, which is why a checkpoint now saves the successor's seed too. A checkpoint of 0.1.x lacks it,
and a rollback to one still adds a second group if the successor's original clients were the ones that split off.
