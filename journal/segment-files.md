# Segment files: one log-structured store for payloads and blobs

## Problem

Payloads live for seconds, arrive at up to 200 MB/s a node, and must leave the disk soon after collection. Blobs arrive in batches up to 10 times a second;
most die within seconds, and some live for weeks. Both need one sync for many records, and recovery from torn writes and flipped bits.

## Options

| Option | Why not (reasoned, not built) |
|---|---|
| One file for each record | Two syncs for each record |
| Pebble | Writes each byte at least twice, keeps deleted bytes until an unscheduled compaction, and treats a failed sync as fatal |
| One file for each stamp | Deletion is trivial, but a batch with two stamps needs two syncs, and one long-lived blob keeps its whole file |
| Zeroing a recycled file first | Doubles the disk traffic |
| **Shared segments, an in-memory index, delayed compaction** | Chosen. The stores differ in one parameter: the share of garbage that may stay |

Recycling conflicts with erasure, because a recycled file holds collected payloads until it is overwritten. The file therefore inherits the age of its garbage, and the rule that
compacts any file with 8-second-old garbage covers it. The salt in the file name invalidates the old records. It also stops a client from embedding a valid record in
its payload for recovery to find.

## What each change gains

`BenchmarkPut`: 11 closed-loop writers of 129 KB records, ext4 on a virtual disk shared with other jobs, `GOMAXPROCS=4`, three alternating runs.

| Version | MB/s | CPU, µs for each MB |
|---|---|---|
| Growing buffered files (tag `baseline`) | 266 / 320 / 371 | 1,496 / 1,504 / 1,472 |
| `O_DIRECT` only | 381 / 405 / 524 | 972 / 1,002 / 952 |
| Recycling only | 577 / 715 / 861 | 793 / 808 / 802 |
| **Both** | 606 / 617 / 900 | 732 / 793 / 662 |

`O_DIRECT` was expected to be the larger gain, and is the smaller. On top of recycling it adds no measurable throughput, and saves about a tenth of the CPU time.
It stays because new files are still written whenever the load rises, and because it keeps short-lived payloads from displacing the ledger in the page cache.

## Pitfalls

- The index first had one stamp for each record, raised in memory when a blob was confirmed to be present. A concurrent write with a lower stamp then lost to it, and its record became garbage,
  although it held the highest stamp on disk. The durable stamp and the in-memory stamp are now separate.
- Dropping a record on any read error would let compaction delete the only local copy after a transient error. Only a checksum mismatch, or a missing or truncated file, drops it.
