# The client table

## Problem

Every node read and wrote every client's record in Pebble, on the one goroutine that applies the log. With 20 million clients the reads
were 18% of a follower's CPU (`scale.md`), and every acknowledgment and every read waited for them.

## Method

`BenchmarkClientTable` in `benchmarks/population` runs the real ledger on the real store as one of 12 nodes. It appends and applies every update,
and reads a twelfth of the clients twice, as their ingress. Each run had 4 million updates, at up to 40,000 a second, with its files in memory.
The CPU time includes the generator. The machine was shared, so the four variants ran at the same time, three times.
At 7,000 updates a second, 10 µs are 0.07 cores.

| Microseconds for each update of the cluster | CPU | On the apply goroutine | Reads of the ingress |
|---|---|---|---|
| 20 million clients, before | 53.1 / 48.1 / 41.0 | 39.7 / 34.4 / 28.3 | 3.6 / 3.1 / 2.6 |
| With observations | 35.9 / 32.4 / 29.6 | 11.8 / 9.6 / 9.1 | 13.4 / 10.4 / 9.3 |
| And a read cache for the write cache | 28.2 / 28.3 / 25.7 | 10.8 / 9.1 / 8.3 | 6.2 / 5.3 / 4.7 |
| **And Pebble's options** | 25.6 / 25.7 / 22.6 | 10.7 / 9.0 / 8.2 | 6.1 / 5.3 / 4.6 |
| 300,000 clients, before (two other runs) | 23.6 / 24.6 | 14.2 / 13.7 | 1.0 / 1.0 |
| 300,000 clients, after | 20.9 / 21.8 | 8.7 / 8.5 | 2.5 / 2.5 |

The benchmark starts from a fully compacted table, and has the CPU caches to itself, so it understates all costs. On a loaded node a `Get`
took 70 µs with only 40,000 clients, three quarters of it in the memtable's skiplist.

## Observations

The ingress reads the record anyway, to answer duplicates. The `Accept` now carries that record, with the accepted update count of a view that
was taken before the read. Each replica keeps the count of the last write for 131,072 hash slots. It uses the copy if the slot's count is not
higher, and otherwise reads its store.

The first plan was a replicated table of recent writes, with a refusal for an observation that is too old. That is not needed. Since both paths give
the same record, the slots are local, need no storage and may differ between replicas, and a release that ignores the field computes the same state.

- A block or an erasure does not advance the count, so it is recorded at the next count. So is a load, for all clients.
- A replica that discards its disk could pair a new view with an empty store, and report a known client as unknown. An observation that overlaps a load gets a count of 0.

The price is about 45 bytes of log for each update, and that replicas trust the ingress's read. A wrong write still changes the state hash, and a damaged
block still fails its checksum. But a record that is read wrongly despite its checksum would now reach the other replicas instead of making one diverge.

## The block cache

With observations alone the reads of the ingress became over three times as expensive, and half of their time was in `runHandCold`. Pebble's CLOCK-Pro
promotes a block that is read twice. Every block now was, by the check-in and the upload, so each eviction searched a ring with almost no cold entry.

| Option | `runHandCold`, seconds in one run |
|---|---|
| 128 MiB of blocks | 22.3 |
| 32 MiB of blocks | 16.6 |
| **A cache of the last 65,536 reads in front** | 0.9 |

It replaced the 64 MiB cache of written values (`raft-loop.md`), whose reader was the apply goroutine. A client that uploads through another node
misses it, but then reads no block twice either.

## Pebble's options

No compression, one index block for each table and a level 0 threshold of 8 were measured only together. They cut compaction from 22 to 14 s a run,
and flushes from 6.7 to 5.2. The reads did not change. The store of 20 million clients takes 1.2 to 1.5 GiB.

## What failed

- A block cache of 32 MiB had a hit rate of 0.3% and cost 46 µs an update: Pebble charges its two memtables to the cache.
- Memtables of 16 MiB, with a threshold of 12, saved 2.5 s of insertion and added 2.6 s of compaction and flushes.
- Huge pages for the Go heap, against the cost of the cold skiplist, were tried on one of three nodes. It used 22.3 s of CPU where the other follower used 22.8.

## Recovery

A snapshot is now sent at 16 MiB/s, after the experiment in `scale.md`. The limit ends after 90 s, because a much larger table would otherwise outlast
the log that the leader retains. The scrub, which was 6% of a node's CPU after each start, reads 1 MiB/s instead of 8. Neither gain was measured by itself.
The cost was: in `BenchmarkLargeState`, with 1.6 GB at 7,000 writes a second, an empty node votes after 134 and 136 s on 3 cores, against 25 s on 4 before.

One verified run had three local nodes, 20 million clients, up to 292 groups and 500 check-ins a second. The leader was ready 1.1 s after its
restart from SIGKILL. With an empty disk it was ready after 71 s, and meanwhile the p99 of each 5 s stayed under 125 ms. The peak memory was 1.9 GB.
The run's p99 was 322 ms: the election cost 0.7 s, and a stall of 0.8 s half a minute after the recovery has no known cause.

## What is left

Insertion into the memtable costs 4 µs an update, the ledger 4, compaction and flushes 5, and the reads 5. Writing an epoch's records as one sorted
table could save part of the first and the third. That is at most 0.06 cores, and was not built.
