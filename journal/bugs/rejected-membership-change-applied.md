# A rejected membership change took effect

Found by an independent tester (a model). `member replace` got 409 while a voter's disk was stalled, and the address changed once that voter
returned. The same tester showed a removal that committed although a voter had crashed during its preparation, which [the guard's second
check](quorum-guard-counts-disks.md) prevents.

## Cause

The leader repeated the quorum check while the entry of its first attempt was still uncommitted in the log.

## Fix

The check first commits a barrier, which settles every earlier entry, and refuses only if the membership is then unchanged. Without a quorum the
outcome is reported as unknown.

## Tests

Failing without the fix: `TestChangeThatTakesEffectIsNotRejected`.
