# A bad checksum at the end of the log, or an old image, lost acknowledged updates

Found by an independent tester (a model). Two of three nodes acknowledged 10 updates and crashed. One got a flipped bit near the end of its
WAL, or an older image, and started with the third node before the former leader. They elected a leader without 1 of the updates, or all 10.

## Cause

Pebble drops an invalid end as a torn tail, and after the grace period the node counted its own disk toward a majority.

## Fix

**Bad checksum: fixed.** Before Pebble opens, the store classifies the first invalid chunk of the newest WAL and manifest. A chunk that the file's end
cuts short, or that has a sector of zeros, is a torn tail. Any other is evidence, which a marker file keeps until the log reaches the floor. Such a
node waits until the other voters that answer intersect every majority: n - floor(n/2) of n. For even n, the rule of a majority including the node
already gave that. For odd n it needs one more node. A write that a power loss tears in a recycled WAL is followed by old bytes, not zeros, so it
causes the same wait. Treating every torn tail as evidence was rejected, since a bare majority could then not restart after a power loss.

**Old image: open for an odd voter count.** Take nodes A, B and C. In history 1, C stops, B crashes with disk D, and A is destroyed. In history 2, C
stops, B's disk is copied as D, A and B commit an entry, both crash, and B is restored to D. When B and C start, their disks and messages are equal in
both. In history 1 they are a majority on intact disks and must serve, so they serve in history 2, without the entry. Inode numbers or change times
would reveal a file copy but not a block snapshot, and would block a majority whose intact directories were moved; that was not built. When A returns,
it raises an alarm and keeps its store: see [the diverged node](diverged-node-keeps-serving.md).

## Tests

Failing without the fix: `TestBadChecksumWaitsForPeersThatIntersectEveryMajority`.

## A torn write made a bare majority wait

An independent reviewer (a model) pointed out that the wait after a torn write in a recycled WAL breaks the promise that a majority on intact disks
restarts. The store now deletes a WAL instead of reusing it, so only zeros or the file's end follow a torn write (`TestNewWALHasNoEarlierContent`, which fails
without that). Each fsync then also extends the file; [the benchmark](../cost-of-fixes-0.3.1.md) includes that.

**Open for a log of 0.3.0,** which reused its files. A sector of old bytes at the end cannot be told from a damaged one, so after a power loss directly before the upgrade a bare majority of an odd cluster can wait.
Taking it for a torn tail would lose acknowledged updates again. `TestTornWriteInRecycledWALIsNoBadChecksum` is an expected failure.

No rule can close that case. In history 1, the last record is synced and acknowledged, and its last sector is then damaged. In history 2, a power loss leaves that sector with the earlier WAL's bytes.
Unless those include a whole earlier record with its checksum, they are arbitrary, so both histories can give the same files. The node must wait in the first, and so waits in the second.
Recognizing a whole earlier record would only make the wait rarer, and was not built. Starting 0.3.0 once more and stopping it cleanly avoids the wait.
