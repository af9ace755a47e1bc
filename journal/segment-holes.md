# Erasing payloads by key

## Problem

Payloads died by epoch, so a segment file emptied at once. Held updates die by group, over seconds to minutes. A deleted payload must leave the disk within 9 s,
and compaction would then copy every live payload in every 8 s: about 5 GB a node at the target (computed).

## Options

| Option | Copies | Cost |
|---|---|---|
| Compact at half garbage | Up to once more | Twice the disk space, and deleted bodies stay for minutes. Not built |
| A file for each group | None | A sync for each group in each batch. Not built |
| **Punch holes** | At most a seventh | Records from 32 KiB are aligned to blocks, which wastes 2 KiB each on average |

A smaller live record that shares a block with a deleted one is copied first, so no hole touches a block with acknowledged data.
A file is compacted once it is seven eighths empty, because a start reads holes too. So is one with garbage that is no known record, and any on a file system without holes.

## Measured

One run each, on a shared machine. With 71 held uploads of 0.8 MB a second, a node copied 2.9 of the 558 MB that it wrote.
With 330 of 177 KB on 12 nodes none was copied, but punching cost 0.2 of a check-in's 13 ms: that disk is mounted with `discard`, so each hole waits for the device.

The simulated disk of the fault tests has no holes, so they cover only compaction. `TestDeletionInAnyOrderErasesExactlyTheDeletedRecords` uses real files and restarts.
`TestLiveRecordsSurvivePowerLossAtEveryStepOfHolePunching` takes a hole for an unsynced write of zeros. No real file system has lost power in a test.
