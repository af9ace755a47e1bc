# Bases are blobs

**Problem.** Former heads lived only in the [memory of two encoders](shared-encoders.md). After a restart of all nodes, 71% of the returning phones got a whole model, and a download grew by 73%.
On 12 machines without a restart, 6% got one, and `catalog.encode_body` moved 211 MB/s, a quarter of the downloads.

## Options

| Question | Options | Choice |
|---|---|---|
| Where | A cache on the encoders' disks is lost with a zone, and needs its own reserve and eviction | Blobs in the group's record. They get repair, backup and the disk plan for free |
| Which form | The rounded model takes 0.38 `M`, and needs no second write | The packed body, 0.1 `M`. Ten take 1.0 GB a node at the target instead of 3.9 |
| When | At the head's replacement, most short-lived ones would need no write. But an edit replaces heads on the leader, and the values are collected two versions later | At its release, by the owner. The ledger then has its size, so a check-in needs no whole body |
| Which ones | The last ten are minutes old in a busy group. The most requested would need counts in the ledger | By estimated holders: the time as the head, over a day plus the time since. Recent ones also stay in the encoder's cache |

The rule ignores what a difference saves, which [falls with the releases since](client-bytes.md). A group with dozens of equally long heads a day keeps its last ten.

## The other changes

| Change | Why | Gain by itself |
|---|---|---|
| One cache of 2 GiB, without whole heads on other nodes | Half was for bases, and 0.6 GB of the rest held whole heads | Simulated, 2 heads a second: 269 to 144 MB/s on 12 nodes, and 244 to 103 on 8 |
| Outdated differences are evicted first | A small group's pair is requested less often than the cache turns over | Simulated: 144 to 136, and 103 to 92. An unlimited cache gives the same |
| The encoder's burst is 10 s instead of 1 | An epoch publishes all its heads at once, and each needs about ten differences | The presumed cause of the 6%. Not measured apart |
| An encoder that is catching up fails at once | It was reachable, and made each request wait 2.3 s | Not measured apart |
| A client waits at most half of that for a difference | The whole model is a blob now, and needs no encoder | 15 of 5,997 redirects after a restart |
| No scrub right after a start | Opening the store has just verified every record | 73 s of disk reads at 4.7 GB (computed) |

The simulation has Zipf groups, 725 downloads a second and six bases of 1.2 MB. What remains is one fetch for each head, base and node. Only fewer heads, or clients that choose a node by their group, lower it.
Encoding on every node would trade it for about 16 cores, and an hourly base would cost each phone more than it saves (both computed).

## Measured

`scripts/measure-load` with 64 groups of 1.4 million parameters and 200 uploads a second, on 8 cores of a shared machine. Each cell is one run of 30 s, before (`73fa097d`) and after (`70845ff8`).

| Case | Whole models for a base | Received, KB | `encode_body`, MB/s | `blob.*`, MB/s | Download p99, ms |
|---|---|---|---|---|---|
| Aged | 0, 0 | 235, 256 | 32, 23 | 26, 26 | 241, 113 |
| After a restart of all | 71%, 0.25% | 406, 231 | 10, 19 | 49, 33 | 121, 404 |
| Another restart, and 4 of 12 killed | 70%, 0 | 405, 234 | 7, 12 | 28, 30 | 109, 70 |

Each run ages its own task, and the differences of the first row's two tasks differ in size. The second row has no warm-up, and its tail is the first 5 s, while the differences are encoded.
With 12 groups of 6.4 million, the aged case went from 67 to 38 MB/s, and the restart from 661 of 967 whole models to none.

**The slow minute of [run 3](target-on-machines.md) did not occur locally**, where neither links nor disks are limited. A restart raised the downloads by 73% and `blob.fetch` 4.5 times, and started the scrub.
The first guess was the lost bases, but only 18% of that run's phones held one.

Not changed: `blob.fetch`, 79 MB/s on the machines. An owner's 20 groups have up to 2.7 GB of vectors for a cache of 2 GiB, and each release also reads the trunk and its relatives' candidates.

## What was wrong at first

Work that outlives its request had a rate limit, but no limit on its queue. One overloaded node with 340 groups collected 2,500 waiting encodings and reads, each of which kept a decoded catalog alive.
It reached 1,867 MiB at a setting of 1,024. An encoding now waits at most 2 s for its turn if the client has a fallback, and otherwise 10 s.
