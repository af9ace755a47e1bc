# The bytes that nodes send each other

## Problem

A check-in of the 1.4-million-parameter model, whose upload has 177 KB, cost 760 KB between the nodes. The target was 500. Only the total had been measured,
so the transport now counts each method.

## Where they go

KB for a check-in, on 12 VMs at 667 a second with 50 groups. *Before* is `564b8a7` from 80 to 224 s after a cold start. Its last merges were still under way, and with few known clients its trials ended sooner, which probably explains more than 760.
*After* is `d99b4ab` on other VMs, with 2 million clients. It is the one to compare with 760.

| Method | Content | Before | After |
|---|---|---|---|
| `payload.store` | Ten fragments of a fifth of the upload; before, also hedges and the larger fragments of light load | 391 | 243 |
| `GetPartialSums` | Payloads forwarded to their group's owner, and the sums of the busiest groups | 136 | 103 |
| `blob.store_fragments` | Each unreleased group's buffer in every epoch; optimizer state and former models at a release | 187 | 181 |
| `blob.store` | Candidates and served models, whole to 11 nodes | 170 | 73 |
| Others | Raft, samples, fetched blobs | 7 | 4 |
| Total | | 891 | 604 |

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| A packed body is compressed before it is cut into fragments, and is forwarded in that form | About 150 KB: a quarter to a third of the first two rows | 1.6 ms to compress and 0.6 ms to decompress three times, which is 12% of a node's profile |
| A voter computes a trial's winning point from the two models that it holds | About half of the whole copies. The benchmark's middle point always wins; a trial that the last point wins never sent a model | One more call. The owner computes the points again to recognize the winner |
| A node counts as heavily loaded from 20 MiB/s, not 32 | Not measured apart. It keeps `k = 5` now that fragments are smaller | |
| Former candidates are stored in 16 bits | Not measured apart | |

The VMs were as busy with compression as without it (64 and 65%), though downloads were larger in the later run. So the tunnel gives back about what the compression takes.
On loopback it does not: there a check-in costs 20.3 / 21.4 / 21.1 ms, against 20.2 / 17.8 / 19.2 in 0.2.0, which has no release check. Its bytes are 567 / 560 / 584 KB against 949 / 945 / 951.

### The compressor

A synthetic packed body of 191 KB with rows of 48 values; the best of 100 runs on one core. Rows of 96 and 256 shrank by 26 and 27%. **Bodies of real training were not measured.**

| Compressor | KB | Compress, µs | Decompress, µs |
|---|---|---|---|
| **Zstandard, fastest level, blocks of 16 KiB** | 135 | 716 | 186 |
| Blocks of 32 KiB; of 128 KiB | 140; 146 | 587; 537 | 217; 181 |
| Huffman codes alone, for each 16 KiB | 138 | 624 | |
| Deflate without matches | 143 | 423 | 1,209 |

The ledger's digest stays that of the client's body, so a resend is recognized whatever a node stored. A client could compress instead and save its own bytes too. That changes the protocol and three libraries, and was not built.

## What remains

The target is missed. These were only computed:

| Option | Gain, KB | Why not |
|---|---|---|
| `k = 6` on the same 11 storage nodes | 40 | It gives up the margin for a damaged disk in a healthy cluster |
| Uploads go to their group's owner | 100 | A load balancer cannot route them, and the largest group is a fifth of the load |
| Epochs of 16 s | 70 | Twice the apply lag and the payloads' disk space |
| A small group keeps its payloads until its release, instead of writing its sum in every epoch | 100 | Seven times the payloads' disk space, and "applied" would no longer mean summed |
| The buffer's row sums in 16 bits. With rows of 48 values they are a third of a model | 17 | The dominance limit would rest on rounded values |
| Candidates as fragments, with the packed bodies fetched from the owner | 20 | Every releasing owner reads the other groups' candidates for its prior |
