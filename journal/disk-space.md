# Disk space: admitting only what can be published

## Problem

Release 0.2.0 refused payloads below 10% of the disk. On 12 VMs with 8.3 GB disks, at 667 check-ins a second of 1.4 million parameters, four followers were cut off:

| Seconds after the loss | Acknowledged, a second | Payloads, GB | Blobs and their garbage, GB | Free, GB |
|---|---|---|---|---|
| Before | 675 | 0.8 | 3.3 + 0.8 | 3.2 |
| 0 to 20 | 654 | 2.4 | 3.2 + 0.9 | 1.6 |
| 20 to 40 | 251 | 3.9 | 3.6 + 0.9 | 0.2 |
| 40 to 120; the four return at 75 | 0 | 4.1 | 3.8 + 0.9 | 0 |

The reserve was 0.8 GB, and one long epoch writes more. Thirteen attempts then failed within 3 s each, and each doubled the step timeout, so the next one had minutes.
Each also excluded the owners that had failed, although the cause was their storage nodes; by our reading, that leaves all the seeds to one or two nodes.
A repeated attempt adds its partial sums in another order, so its blobs have other digests, and none of them can be collected before the epoch is published.

## Options

| Option | Verdict |
|---|---|
| A larger threshold | The need grows with groups times parameters, not with the disk |
| A ballast file, deleted when the disk is full | Does nothing for a disk that an earlier release filled |
| Opening the ledger read-only on a full disk | It stopped before the publication that made the payloads garbage. Only a peer knows of that |
| A byte budget in `Seal`, enforced by the ledger | A refusal comes after the payload is stored, and it is a format change |
| Each node limits its own uploads by its own disk | Every disk holds fragments of every upload, so all clients end up on the node with the largest |
| **A reserve for each writer, and a leaky bucket over the replicated count of updates** | Chosen |

## What each part gains

`TestSmallDisksServeSteadilyWithNodesDown` offers 30 updates a second to 3 of 5 nodes that have room for 64 payloads. Its clients send every retry twice.

| Variant | Fewest acknowledgments in 5 s | Longest gap, s |
|---|---|---|
| The reserves alone, 4 runs | 55 / 0 / 42 / 1 | 3.0 to 10.8 |
| With the bucket, 12 runs | 32 to 59 | 0.7 to 1.9 |
| The same, 16 later runs | 3 runs under 15 | |
| **And failed uploads count in the bucket**, 40 runs | 38 or more | |

While one disk is full, uploads fail after the other storage nodes have stored them. Nothing is accepted, so the bucket drained and let every retry through, and those filled the other disks.

## What failed

- **A time limit of the last throughput, scaled by target over duration.** In a model with 4 s of fixed cost and 2 ms an update it swung between 0 and 744 a second, with epochs of 39 s.
  The open epoch lasts as long as the sealed one takes, and that one's size is known. Dividing by it holds 340 to 460.
- **Limiting every epoch by time.** An almost empty epoch of a large model takes 6 s, so each rise in load would be refused. Two epochs under 10 s lift the limit.
  If one did, a heavy overload would cycle through a stall, a short epoch and no limit.
- **The better of the last two epochs.** A lost zone prolongs two, to 17 and 22 s on one set of VMs, which were then limited to 447 a second for 15 s. A limit now starts with the third long epoch, or after a stall.
  Taking the best of three throughout settled more slowly in the model.
- **A payload lifetime of two periods.** That holds only when epochs follow without a pause. With a 2 s interval it refused half of a load that fitted.
- **Averaging the capacity.** 7 of 16 runs then had a window with 15 acknowledgments or fewer, just after the nodes failed. The estimate must fall at once, and the mean fragment size must follow `k` within a few records.
- **Repairing blobs only after two minutes.** It spared the links, but an undetected rollback would have counted as a lost disk for that long. Repairs are rate-limited instead.

## Less disk

Single runs on the VMs, at 667 a second; the largest value of any node.

| Change | Before | After |
|---|---|---|
| Payloads are deleted when their own epoch is published | 3 epochs, 0.8 GB | 2 epochs, 0.5 GB; `k` also rose from 3 to 3.6 |
| Blob files of 1 MiB instead of 32: garbage; compaction | 0.9 GB; 7 to 13 MB/s | 0.15 GB; 2 to 4 MB/s |
| Compaction writes its own files: payload writes with `k` = 2, over those that the uploads need | Up to 1.4 times | 1.0 times |
| Former models as fragments, computed for 11 a group | 3.1 GB | 0.8 GB, for up to 9% more blob traffic |
| At most as many merges in an epoch as releases, while 96 groups become 50 | No acknowledgment for 5 s; apply lag p99 49 s | No refusal; epochs of at most 15 s |

Compaction used to append to the active file. Once epochs outlast the 8 s delay, those copies make newer files sparse, whose records are copied in turn.

Turning a whole copy into a fragment locally would cost no traffic. It was not built, because a change of the voters relies on whole copies, and would need a new fence against it.

## A task that has run for days

With 5 of 12 nodes down the formula gave 10.8 GB, and 12.9 GB once a node had stored every blob whole. Each change, computed for that case:

| Change | Saves, GB |
|---|---|
| Checkpoints are fragments, without an owner's copy | 0.8; 1.3 if they precede the outage |
| Snapshots have 16 bits a value | 0.9 |
| Replaced fragments stay 5 s instead of an epoch | 0.3 |
| Repairs, restores and changes of the voters store fragments | 2.1 |
| Payloads are compressed | 0.6 |

The old formula omitted the replaced versions, the previous candidate and garbage. It counted the second epoch's reserve beside the payloads that offset it, and assumed epochs of 20 s; the VMs' apply lag gives 16.

`benchmarks/disk/run` checked the new one with 50 groups of 262,144 parameters at 100 a second, in a build whose release budget was scaled down with the model. The largest blob directory, in MB:

| After | Formula | Measured |
|---|---|---|
| 4 days of task time, 12 up | 545 | 579 |
| Then 10 minutes with 5 down | 640 to 880, by the `k` of the older blobs | 852 |
| 4 days with 5 down, 51 groups; file sizes scaled too, and 12 s between epochs | 842 | 847, of which 740 were live |

The first two had 1 s between epochs, so several epochs' garbage awaited removal. That run ended when the nodes got too little CPU time to keep a quorum.
A backup from it held, for each group: 3.5 whole models, 3.8 other vectors, 11.2 snapshots, 4.7 checkpoints and 0.4 models of merges. Payloads at the full rate were not measured again.

| Rejected | Why |
|---|---|
| Snapshots in bfloat16 | Its error is 0.2% of a weight, more than a step of fine-tuning. The effect of 16-bit offsets on a loss is not measured |
| A rejoining node writes each blob anew | It would fill the disks of the nodes that carry the load |
| It restores the shard index that it had | Unknown once the voters have changed. Shards do not depend on the shard count, so it takes an index that no write uses |

The ledger's reserve assumed two write-ahead logs. Pebble has six, of 35 MiB each, after its first few megabytes. With 1,000 clients its directory peaked at 395 MiB, and with 2 million at 567.

## What is not guaranteed

- The reserve assumes epochs of 20 s. A longer one may release more models: up to twice the bytes at 50 groups. That still fits unless the blobs are whole copies. [A later measurement](bugs/long-epoch-exceeds-reserve.md) has an expected failure.
- Merges and splits have no reserve. The reviewer's are dropped if their blobs cannot be stored; an operator's are repeated.
- A seed that changes its owner between attempts, or whose owner restarts, is stepped again and leaves a second set of blobs.
  `TestReserveCoversEpochWhoseOwnerRestarts` is an expected failure: on one node with little more than the reserve, about 10 crashes before a private release is committed fill the disk.
  The epoch and its acknowledged update then stay unpublished until the disk grows.
  Two fixes were rejected without an implementation. A node cannot delete an earlier attempt's blobs, because it cannot tell whether a `Publish` that names them is about to commit.
  Repeating the same noise needs a stored key, whose reader could subtract the noise, and the order of a sum would still change the blobs.
  A leader could now [fence the earlier attempts](bugs/stalled-task-blocks-voting.md) and then have their blobs deleted. That was not built: a later attempt can write the same digest,
  so a delayed deletion could remove a published blob unless each record named its attempt.

## Membership changes on full disks

Each attempt to promote or remove a node publishes two epochs before it fetches blobs, and was repeated after 100 ms. On 330 MiB disks that had no room for those blobs,
an addition and a removal published 3,000 epochs in 140 s. Their log filled two disks, and the cluster lost its quorum.
The delay is now half the time since the first attempt, up to 10 s. The ledger alone took up to 327 MiB in that run, so a disk below the formula's 0.5 GB can still fill with it.
