# A backup that delays no update

## Problem

A backup's client records must name the updates in its models. They were those of one seal, and the next epochs took no later update until every group had stepped.
At the [target](target-on-machines.md) that is ten epochs: 72,000 updates were held, and the cluster refused uploads for minutes.
Merges and rollbacks waited as well, and an erasure made the backup start again.

## Options

| Option | Verdict |
|---|---|
| A snapshot of the ledger, with the held updates and their payloads | No epoch is needed. But 27,000 payloads add 22 GB to a backup of 39 GB [computed], share nothing between backups, and stay on the disks while it is read. A backup would hold each client's delta, unclipped and without noise, and both kinds of restore would have to accept updates |
| Folding the held updates into buffers, in the backup only | 240 steps outside any epoch, on one node or by a second protocol. Each group gains a dense buffer: 6 GB [computed] |
| A cut for each group: its model from the epoch of its own step | The catalog would be one that no epoch has published. A merge or a split between two cuts would hold updates twice or not at all |
| Later updates for the groups that have stepped, with the client records unchanged | The models would hold updates that the records lack, so a resend would be applied twice |
| The same, with the records of the last seal | The records would name held updates that the models lack, so a resend would get a receipt and have no effect |
| **The same, with those records reverted** | Chosen |

A backup is now a flush. It takes the first catalog that has every update up to its first seal, and the client table of that catalog's seal.
While it waits, the ledger stores with each update the record that it replaced. The backup's node follows those records back for each update that the catalog lacks (`ledger/backup.go`).
That deleted a field of `Seal`, the abort for an erasure, the delay of operations, and a second backup's wait for the first. A private task still steps all groups in one epoch.

- A restored task counts the omitted updates as discarded. Lowering the accepted count instead would give two updates one index.
- A client can have an omitted update in one group and a later, included one in another. Its record is the later one, since it resends only its last update. The earlier one followed the call.
- A restore over the live task counted removed updates by ranges of their indexes, among which the omitted ones are scattered. The ranges now count in the order of publication, in which a backup is a prefix.

## Measured

The model of `epoch/schedule_test.go` with 240 groups, 667 uploads a second, 24 steps an epoch and a limit of 27,000 held updates. The former rule was added to it for this comparison.
It has no refusals, and its epochs take a constant time. Its 72,034 match the 72,000 of the real cluster.

| Epoch, s | Peak of held updates: no backup | Before | After | Largest epoch, updates: no backup | Before | After | Flush, s: before | After |
|---|---|---|---|---|---|---|---|---|
| 9 | 27,484 | 54,036 | 29,076 | 8,314 | 33,241 | 11,160 | 81 | 90 |
| 12 | 28,469 | 72,034 | 30,342 | 11,375 | 47,543 | 16,129 | 108 | 144 |
| 15 | 32,756 | 90,052 | 34,211 | 15,106 | 59,428 | 17,748 | 135 | 195 |

The flush is longer, since every second epoch can first serve a lack of space.

**Wrong guesses.** The first property test found four of six planted bugs. Its random holds rarely outlasted a flush, so it missed a chain of two omitted updates and a block after one. It now finds all six.
The record that an `Accept` carries looked like a free copy of the previous one. But it lacks the receipt, and replicas may differ in whether they use it, so they would have diverged.

# The failure of a backup's node

`acfl backup --to` starts up to five runs. It repeats one whose connection broke, or whose node answered with a problem and is not ready. A ready node's problem, such as a stalled epoch, is final.
Each run takes a new catalog, and reuses the stored chunks that are still in it.

Continuing the same run would spare reading those chunks back. But its manifest would drop objects that it had pinned while incomplete, on which a concurrent run [may rely](backup-destination.md).

Six local nodes, 24 groups of 1.4 million parameters and 20 uploads a second, one run each. The serving node got the signal after 150 MB, and the load was verified.

| Signal | Runs | Time, s | Backup, MB | Written, MB |
|---|---|---|---|---|
| None, and no load | 1 | 7.6 | 745 | 745 |
| SIGKILL | 2 | 13 | 860 | 886 |
| SIGTERM | 1: the node finished it | 12 | 902 | 902 |
| SIGSTOP | 2 | 99, of which 60 are the timeout | 968 | 1,043 |

## What bounds the rate

The first row is 98 MB/s, which is the pacing of 16 MiB/s for each of 6 voters. The command used 0.7 cores.
These are reads of chunks from 12 nodes in simulated time, so without the cost of processors and disks:

| Round trip, ms | Reads in flight | MB/s |
|---|---|---|
| 0, 10 or 100 | 16 | 201 to 205: the pacing |
| 10 | 1 | 212 |
| 300 | 16 | 156 |
| 10, while the node repairs under heavy load | 16 | 22 |

So **10 ms between nodes is no bound**, and my guess that the reads in flight were too few was wrong. A repair shares the pacer, and its waits come first in the queue. The last row emulates those waits, for 2,500 chunks and 4 receivers.
I left that: a repair restores a margin, it is paced to end in about 10 minutes, and with a zone down the links are full.

That can explain only a part of the real cluster's 40 MB/s, and nothing of its idle 125. The remaining candidates are the one TCP connection from the loaded node, and the destination's disk.
Timing `acfl backup - >/dev/null` there would tell them apart.
