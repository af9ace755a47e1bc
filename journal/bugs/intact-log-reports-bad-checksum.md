# An intact first WAL was reported as a bad checksum

**Found by** an independent tester (a model), in the unreleased fix of [the bad checksum](bad-checksum-at-end-of-log.md).

**Symptom.** After `acfl init`, two of three nodes did not serve until the third had started: each took its intact log for damaged.

**Cause.** The scan assumed 19-byte chunk headers. Pebble creates a store's first WAL before it raises the format version, so that file has 11-byte headers.
The tests had read only the WAL of a reopened store.

**Fix.** The header size follows the chunk type. No cost.

**Tests.** `TestIntactLogIsNoBadChecksum` closes and crashes first, later and recycled WALs with records that end around a block boundary; it failed before the fix.
`TestFlippedBitAfterBlockPaddingIsBadChecksum` shows that the scan continues after a block's padding.
