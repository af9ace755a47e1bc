# One stored format, and an upgrade that stops the cluster

## Problem

Up to 0.3.1 every release could share a cluster with its predecessor, and read the records of all earlier ones on demand.
That took an upgrade gate in the epoch driver, format branches in the ledger and the coordinator, and code in the engine that
inferred what earlier releases had never stored. Eight known issues came from that inference. The registry and the one-blob
buffer would each have added another layer of it.

## Options

| Option | Result |
|---|---|
| Keep rolling upgrades | Rejected: every change of stored state needs a writer for the old form and a reader for both |
| Convert each data directory offline | Rejected without a prototype. Nodes stop at different log indexes, so the results differ, and a node holds only fragments of most blobs |
| Replay the old log with the current ledger | Rejected. Protobuf would keep the unknown fields, but the ledger would keep every branch and could delete no command |
| One command for each task | Rejected: a cluster with tasks in two formats is another state that every loop must handle |
| A frozen copy of the old state machine, and one command for all tasks | Chosen. The copy has about 1,400 lines and the frozen schemas 1,000, without generated code; none of it changes again |

## How a node waits

The first plan put a gate in front of each loop of a task: collection, repair, epochs, the abort of abandoned restores.
One forgotten gate would delete the old blobs, because the new code cannot list those that an old catalog names.
Instead a node that is not migrated shows an empty view, and its linearizable reads wait. That is the state of a replica which
lags at index 0, which all code must already survive. Only the abort of abandoned restores needed a check, since it uses no read.

## What went wrong on the way

- A stored version alone cannot say whether a migration is pending. A replica that loses its unsynced state stores the voters again
  under the new release, while its peers have the old version in that record. So a state is old only if it has any other record, and the new
  ledger stores its version with its first command.
- The first conversion cleared the client masks of a checkpoint's locales. Format 3 had already set them to all ones, which means
  "disclosed", and earlier formats had no locales. It was removed before it landed.
- A blob that no reachable voter has cannot count as lost: an absent voter could later supply it in the old layout. So the migration
  waits for every voter in that case, and only then.
- Centroids that can be one client's are reset, not rebuilt from the reviewer's samples. A backup has no samples, so the reset was needed anyway, and
  it only affects seeds with no release, no review and no recent client.
- Deleting the losses of histories before format 4 looked sufficient. But a ledger that went from 0.3.0 to 0.3.1 has format 4, and no record
  shows where its history began. Deleting all losses would cost every user their charts, so a history of format 4 keeps them until the task has an erasure.
- The first procedure stopped the nodes with SIGTERM. On 12 nodes that took 20 s, against 0.06 s for SIGKILL on 5, because the last nodes wait for a majority.

## Evidence

- The released ledger was instrumented to record the state before and after each command of its own tests. The copy wrote the same bytes for all
  1,474 distinct transitions, in 111 classes of command, format and outcome. 302 of them are kept as a test.
- A power loss of all nodes before each of the 116 syncs of two fixtures' migrations lost nothing.
- Processes of 0.3.1 were killed under load on 3 cores, and this release was started on their directories:

| Cluster | From the start to readiness | Conversion | Result |
|---|---|---|---|
| 12 nodes, 50,000 parameters, 62 to 75 groups, 100 updates a second; 3 runs | 2.9, 3.3 and 2.7 s | 0.26 to 0.35 s | `acfl bench` verified |
| 6 nodes with 2 tasks, killed at different times; one returned 8 s later | 6.2 s | 0.09 s | `acfl verify` found no violation |
| 4 nodes, a private task | 1.3 s | 0.07 s | The same |
| 3 nodes, 400,000 parameters, 111 groups, whose reserve refused every upload | 4.8 s | 2.0 s | Uploads were accepted again within 12 s |

Not measured: millions of clients, whose records the leader scans once for an erasure.
