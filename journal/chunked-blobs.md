# One stored form for every vector

Release 0.3.1 copied four models of each group to every voter, kept a whole copy of the others on the owner, and wrote a model a second time when it aged.
240 groups of 6.4 million parameters (`G M` = 6.1 GB) would have taken 87 GB a node. The second writing also gave one entry two digests, which caused a wrong ETag.

## Roofline

A chunk that survives the loss of 6 of 12 voters needs 2 stored bytes for each byte (`k` = 6). With 8 voters up and 5 losses it needs 2.67 (`k` = 3).
An aged group holds at most 9 `M`, so a node stores 9.3 GB. Rebuilding four nodes moves at least their 37 GB.
If each reads `k` fragments for itself, the eight survivors send 220 GB. If one reads for all four, they send 55 GB, and the four pass on 28 GB.

`BenchmarkChunk`, on one core of a shared machine: SHA-256 1.4 GB/s, encoding 5 to 20 GB/s, decoding from parity with its hash 0.7 to 1.3 GB/s. The hash dominates, so chunks are hashed in parallel.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the manifest is | A blob of its own keeps the ledger's 32 bytes a vector. But collection would need I/O, and a node that lacks a manifest could collect nothing | In the ledger: 32 bytes for each 4 MiB, about 0.5 MB for the 240 groups. An old digest is a manifest of one chunk, so an upgrade keeps every name |
| `k` on 12 | 5 leaves a spare voter, and the margin with one down, at 2.2 to 2.4 copies | 6, at 2.0. The price: a stalled voter costs a second encoding, and a change of the voters with one down rewrites everything |
| Shard index | The position among the voters changes with each membership, so 0.3.1 had a second range of indexes for repairs | The node's ID. "Holds its own shard" is then the only thing to count |
| Who repairs | Each node for itself reads four times. A coordinator for each chunk needs a further call, and a rule for its failure | Whoever first finds its shard missing, for all. Random orders keep the nodes apart. A rotated order would not: a node soon catches up with its neighbor, and then repeats all its work |
| Freeing a smaller code | The repairer could delete at the end of its pass, but by then the other nodes have added nearly all new shards beside the old | A loop of its own, every 5 s. `prune.go` has the argument for its safety |
| Unchanged chunks | Skipping every chunk of the catalog would keep a lost one lost, just when a recovery writes it again | Skip only if the voters confirm the margin |
| Memory | A size for each cache, or a share of the machine, which is 100 GB on a large one | One setting, which is also the garbage collector's limit |

## Measurements

`benchmarks/disk/run`, 12 local nodes on 10 cores of a shared machine, one run each. Sizes are MB on the largest node. The reserve is that under load, the ledger's included. It stops growing once an epoch is full.

| Groups × parameters | `G M` | Aged blobs | After the load | Reserve | Rebuild of 4 nodes under load | Memory setting | Peak memory |
|---|---|---|---|---|---|---|---|
| 64 × 1.4 million | 358 | 290 | 355 | 1,279 | 11 s | 805 | 799 |
| 144 × 1.4 million | 806 | 626 | 765 | 1,606 | 25 s | 1,074 | 1,089 |
| 16 × 6.4 million | 409 | 352 | 445 | not comparable | 18 s | 2,147 | 2,199 |

Aged blobs take 0.78 to 0.86 `G M`, against 9 to 12 with 0.3.1. The runs showed that the runtime's limit omits the executable, so it is now 128 MiB lower.
The last run preceded the bounded epochs. Its four nodes regained about 450 MB each while all nodes fetched 3.6 GB, ordinary reads included; reading separately would have taken 11 GB.
At the same 200 MB/s, 55 GB take under 5 minutes. That size was not run on one machine.

An upgrade of 8 × 1.4 million, aged by 0.3.1, took 9 s until all nodes were ready. The blobs went from 401 MB through 459 to 119 within 25 s.
33,554,432 parameters trained through the Python client on 3 nodes, with peaks of 5.0 GB for packed uploads and 5.6 GB for F32.

`acfl verify` passed with 8 nodes, 3.2 million parameters and 16 faults. The simulated schedules, which lose unsynced writes, passed with 1.1 million parameters on 4 nodes,
and with `ChunkBytes` lowered to 2 KiB on 4 to 12. `TestAnyMinorityCanBeLostAtAnyTime` passed 200 schedules. Its default 12 detect each of four mutations: a margin that is one too small,
no margin before a change of the voters, pruning the code that has the margin, and a lost disk that stores nothing.

## What was wrong at first

- A write without a spare failed on a full disk and succeeded with a smaller `k`, which left both encodings on the other eleven. Repairs then tried the larger code again. A full disk thus doubled the use of the others.
  Such a voter now counts as unreachable for writes, and its inventory says that it refuses repairs.
- That mark was first cleared only if the voter answered before the write ended. A healthy but distant voter never does.
- 0.3.1 asked for a majority of peers before a restarted node trusted their codes. With 7 of 12 up, that stores every vector whole. Six peers already intersect every write.
- Converting the old blobs to chunks in the migration would have needed their space twice, and changed every model's URL. Only archived checkpoints are written again, to regain their first digests.
- The smallest memory setting was 256 MiB. At 400 MiB, 160 groups of 1.4 million took 520 to 590 MB a node and collected garbage 13 times a second, because the caches' shares ignore a node's fixed memory. The minimum is now 768 MiB.
  One node with 64 groups of 6.4 million still exceeded that by a third, so the shares now leave out the first 512 MiB.
  It then peaked at 857 MB, 6% above the setting, with 4.9 GB of vectors. The run ended there, before they reached ten times the setting, and the peak was still rising.
