# One group stores the trunk

## Problem

Each node that released a group read 16 candidates for the trunk, and 3 relatives for each group. Once vectors exist only as fragments, that is 19 fetches of 25.6 MB,
since an owner releases only one or two groups in an epoch.

## Options

| Option | Foreign reads of a release | Why not |
|---|---|---|
| Rounded models alone | 19 of 0.38 `M` | About 39 MB/s a node at the target with 8 nodes, before caching (computed) |
| A trunk that each node caches | About 5 | The simulator would not see the same staleness |
| A random few of the 16 | 5 | A group copies its prior's movement, which would then be mostly noise |
| A blob of the task | 4 | It needs its own record, writer, backup and recovery |
| **A named vector of one group** | 5 of 0.38 `M` | Chosen: storage, loss and backup already handle any name |

The holder updates it in each epoch that plans a release, so it lags by one such epoch, and its node's cache has the unchanged members.
A member subtracts its own part exactly, from its latest snapshot. A rarer update would need an interpolated one.
The largest group is not in the stored mean: with 99.9% of the support, its remainder would be the rounding error times 1,000.

The trunk is a cache. After a rollback, a reset or a merge of a member, or if the blob is unreadable, a release reads the candidates as before.
The first version lacked the last case, so one lost blob would have deferred the releases of all groups.

## Result

With rounding, the mean gap changed by 0.0000, -0.0002, +0.0023 and -0.0001 in four runs; see [the models' entry](rounded-models.md). The two changes were not run apart.
