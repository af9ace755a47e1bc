# Memory and disk for many groups

## Memory

[An earlier run](chunked-blobs.md) was 6% above its setting of 768 MiB, and still rising. I expected something that grows with the models. Heap profiles showed fixed costs that fill slowly:
the reviewer's samples (up to 160 MiB, and 56 stored), the ledger's cache (192) and Raft's log (80). With the executable and the token caches that is about 680 MiB, and the shares assumed 512.

| Change | Effect |
|---|---|
| The shares leave out 768 MiB, and the smallest setting is 1 GiB | 2% smaller caches at the default |
| With cgo, the runtime's limit is 192 MiB lower | Pebble's cache is then outside the Go heap. Releases are built without cgo, but `go install` is not |
| Encodings wait for memory, and [not for long](stored-bases.md#what-was-wrong-at-first) | Each held about 2.5 models, and every group could have several at once |

One node aged 340 groups of 1.4 million parameters. It was then restarted with a smaller setting, and got 50 uploads a second for 2 minutes. Each row is one run, on a heavily loaded machine. Sizes are MiB.

| Setting | Blobs | Peak | Note |
|---|---|---|---|
| 8,192 | 9,530 | 8,032 | The aging |
| 1,280 | 11,027 | 1,170 | |
| 1,024 | 10,747 | **1,095** | Level at about 880, with two peaks. It acknowledged only 41 uploads a second |

What still grows with the groups is the decoded catalog: about 30 MB of centroids and regions for each version that a request holds.

## Disk

The reserve covers two epochs at the `k` of a bare majority, which is about 2.7 `M` for each stepped group. An epoch could step 72 groups of 1.4 million parameters, so 64 of them missed 3 `G M`.

| Option | Outcome |
|---|---|
| Reserve at the present `k` | Not built: acknowledged updates must be publishable after further failures |
| Step at most a third of the groups | With 12 groups, 4 nodes would do the work of 12 (not run) |
| **The same, but at least one for each voter** | Chosen. Only a flush reaches that limit at ordinary rates. The bound therefore holds from about 30 groups on 12 nodes |

`benchmarks/disk/run` with 1.4 million parameters and 60 uploads a second, one run each. Sizes are MB. The reserve leaves out the ledger's, which is at least 252 MB.

| Groups | `G M` | Blobs under load | Reserve | Sum, in `G M` | Rebuild of 4 nodes |
|---|---|---|---|---|---|
| 32 | 179 | 210 | 281 | 2.74 | 11 s |
| 64 | 358 | 370 | 514 | 2.47 | 18 s |
| 128 | 716 | 698 | 966 | 2.32 | 26 s |

The sum is 100 MB + 2.18 `G M`, within 1%. The blobs include the [bases](stored-bases.md).

## Repair

A rebuild read 16 MiB/s from each voter, and ended in 4 of its 15 minutes while the links were the limit. Under heavy load it now reads 2 MiB/s, or what ends it in 10 minutes. Only a simulated clock has tested that.

A change of the voters with one of 12 down still writes every chunk again. Eleven shards of `k` = 6 do not survive the next membership's minority of 6, so more redundancy is unavoidable.
A second shard on seven voters would need half the bytes, but every node would then count shards in another way. It was not built.
