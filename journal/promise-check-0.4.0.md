# The independent check of 0.4.0

An independent tester (a model), who wrote none of the code, recorded what clients and an operator send and receive while nodes fail, and checked the record against the promises.
**No run broke a promise.** The check found one wrong diagnosis, which loses nothing. Its programs are Python, written from the manual, and are not in this repository.

## Method

A run is 12 `acfl serve` processes in three zones on one machine, with TLS and tokens, under about 170 s of faults. The nodes shared 8 cores with other tests, so they were often starved.

| Task | Parameters | Purpose |
|---|---|---|
| With `audit` | 25,000 | Trials, all encodings but `bf16`, blocks, erasures and a publisher |
| With `audit` | 1.1 million, about 22 groups | Working models of two chunks, held updates, and flushes of several epochs |
| Without `audit` | 3 million | Rounded models of two chunks, and held updates |
| Private | 25,000 | Windows of 8 s |
| Trained by the Python library | 64 | The device rule: a third of the training is harmful, and each device restarts for each round |
| With a graph and external tensors | | Its definition is read, backed up and restored |

In the first four, each update has the norm 1 and changes one parameter that no other changes, so a model shows its coefficient.
Uploads are cut and resumed, sent to several nodes at once, sent with two bodies under one sequence number, abandoned after a refusal, or resent later.
An operator merges, splits, rolls back, flushes, and switches pacing on and off. Backups go to a directory and to an S3 server, and some are killed. They are restored over the live tasks, and into a second cluster for inspection.

| Faults | |
|---|---|
| Processes | Kills of a minority, of successive leaders and of all; SIGTERM; pauses; nodes that run for 3 to 11% of the time |
| Links | Partitions of a minority, a zone and two halves; one-way cuts; packet loss; changing cuts and pauses of about one timeout |
| Disks | Wipes of up to 5 or a zone; an older image while other nodes fail; flipped bits; full disks |
| Members | Add, remove, `remove --lost` and replace, each while up to two other nodes fail |

## Promises and checks

The brief's promises are P1 to P5. *New* marks what the earlier check of this release lacked. Its largest vector had one chunk, every task that was not private had `audit`, and it changed no member.

| Promise | What must hold |
|---|---|
| P1, receipts | Resends get one receipt, a sequence number has one body, indexes follow real time, and the last sequence number is linearizable. New: at every version each receipt is counted once, as applied or as held |
| P1, with `audit` | An applied update is in its group's working model, and its coefficient never changes. New: every chunk has the sum of the applied deltas, and updates of one base and epoch have the weights of their receipts, to 1% |
| P1, without `audit` | New: a candidate lacks exactly the buffered and held updates |
| P1, private | A client has one update a window. New: a group's updates stand out from the noise, and refused or removed ones do not |
| P1, a library | New: the number of trainings equals that of applied updates, through timeouts and restarts |
| P2 | All nodes have the same events, state hashes, group lists and models. Each acknowledged operation is one event, and the events explain the groups |
| P3 | No version falls, an entry has one model, no offer precedes a received entry, and a redirect names the final successor |
| P4 | A refusal has `Retry-After`, and its update is in no model. Every node answers within 75 s of a fault, and exits only on request. New: no task goes 30 s without a receipt |
| P5 | New: an unknown tensor or a NaN is refused, and never applied |
| P6 | Only a rollback or a restore withdraws a model, and a restore always does. New: the library's stored model is no worse than the initial one, and at most 1% worse than any since the last withdrawal |
| Pacing | New: only eligible clients get a ticket, the interval defers exactly while it is set, and a deferral has a reason and a delay |
| Resumption | New: a continued upload has the same receipt and arithmetic, and another node continues a download's bytes |
| Rollbacks | New: no update after the checkpoint remains in the group's models |
| Backups | None is damaged or pruned too early, and another cluster restores the same models. New: a backup has every earlier receipt, and its client records, counts and models name the same updates, also if it omits held ones |
| `restore --replace` | It gives the backup's groups and models, counts the removed updates exactly, and applies no resend of one |
| Blocks, erasures, encodings, publishing | A blocked client is refused, and only such a one. An erased receipt is empty. A packed difference decodes as the whole model. A manifest's files are whole, and none is withdrawn |

The checks detected each of 40 planted corruptions of a record, at least one for each kind of new check. Two corruptions at first changed nothing that was checked, and were corrected.
They also found both bugs that were planted in a node: the tenth update of an epoch summed twice with right counts, and a backup that keeps the client records of its omitted updates.

## Results

| Commit | Seeds | Nodes | Faults | Receipts | Restores over a live task |
|---|---|---|---|---|---|
| `4bdcab6f` | 4, 5, 6 | 12 | 43 | 10,100 | 40 |
| `262e3b7f` | 7, 8 | 6, 5 | 16 | 7,350 | 18 |
| `697abe68`, in which owners first rebuild an absent node's updates | 9, 10 | 12 | 25 | 7,628 | 29 |
| `748ca3ee` | 12 | 12 | 9 | 3,477 | 10 |
| `13274bfc` | 13, 14 | 12, 6 | 22 | 7,603 | 33 |
| `19ca1e53` | 15, 16 | 12, 4 | 23 | 6,546 | 22 |
| `88b717ec` | 17 | 12 | 9 | 3,483 | 13 |

Seed 11 ran the planted bugs, and seeds 1 to 3 unfinished versions of the check. Seeds 2 and 4 failed by bugs of the check itself: it killed its publisher before it asked whether that ran,
and it did not expect a library to time out while no side had a majority. Every other check held in both. The longest time without a receipt in a task was 19.5 s, while two runs shared the cores.

**Open:** an epoch that has been restarted twice releases nothing, and logs `no majority of the nodes can store the epoch's blobs` as an error for each group.
An abandoned `restore --replace` also counts as a restart, so that happened in seed 4 while no disk lacked space. The cause of the other restart is unknown. The updates stayed buffered, and no check failed.

## On real machines

A version of the check without the library's task ran once on 12 virtual machines, for 360 s, with the Go code of `13274bfc`. A power loss there drops all unsynced writes.
All 12 lost power three times, once during a partition of 5 from 7. Three single nodes lost power, one was paused, and four disks were wiped at once.
Every check held for the 6,321 acknowledged updates of four tasks, with 12 restores. The longest gap between receipts was 10.4 s, of which the nodes were off for 5.

## Not covered

- A power loss on a device, and P6 through a library during the nodes' power losses.
- Clock skew, slow or failing disks, copies of the cluster, `epoch discard`, task deletion under faults and upgrades. The repository's own tests have them.
- Overload, and the target's size and rate. A run acknowledges about 20 updates a second.
- The quality of grouping and learning, the amount of privacy noise, deferrals of converged groups, and the Go, Java and C libraries.
- One update summed twice in a task without `audit`, whose optimizer hides the weight, and one lost update in a private task, beyond what the counts show.
- With `audit`, a doubled update is seen only beside another of the same base and epoch. After a rollback, the earlier updates of that group need not be in its models.
- Whether a backup omits held updates depends on timing. Seed 17 had none that did; the other seeds in the table had.
