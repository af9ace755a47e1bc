# A restore by a node with an earlier clock lowered the versions (K56)

**Found by** the developers, by reading, and then shown in a test.

**Cause.** A restore numbers its versions from its node's clock. After a deletion, a second restore through a node whose clock is behind the first one's gave
lower versions, which the libraries discard.

**Fix.** From format 4 the task list records the highest version and seed ID of a deleted task, and a restore continues above it. No other cost.

**No fix is possible** for a restore into another cluster, which has only the backup and its clock.

**Test.** `TestRestoreWithEarlierClockContinuesAboveDeletedTask`, which fails without the fix.
