# Held updates revealed a protected client's group (R5.1)

**Found by** the independent tester `access` (a model).

**Symptom.** An observer's clients uploaded 90 updates to group A and 91 to group B, between the end of a window and its release. One protected client added a delta of zeros.
A's next served model was about 42 deviations of the noise from zero with that client in A, and 10 with it in B.

**Cause.** The scheduler orders groups by their exact counts, so the protected client decided which group was held. An update that is applied after its group's release counts as stale, and gets a quarter of its weight.
Held counts also postponed merges (`dropPrematureFolds`) and operations, and a lack of space or an erasure made the group of one client due.

**Invariant.** The epoch that applies an update of a private task is a function of its arrival alone.

**Fix.** A private task holds no update (`buildSeal`). That removes all those channels at once, and needs no change of the ledger. Updates that 0.4.0 has held are taken by the next seal.

**Rejected.** Fixing the staleness at acceptance leaves the row scales, which also change at a release, and the timing of merges.
A fixed rotation of the groups is private too, and would bound an epoch. But it needs an exception for each erasure, operation and flush, and it cannot react to a lack of space.

**Cost.** Every epoch rewrites the sum of each group that has an update: 8 bytes a parameter. For 240 busy groups of 6.4 million parameters that is 12 GB, instead of at most 1.8 GB (computed).
The last epoch of each window already had that size, so the reserve and the plan already counted all groups for a private task (`boundEpochBytes`). A task whose groups fit in one epoch's 32 MiB for each voter, and were never held, is unchanged.

**Test.** `TestProtectedClientChangesOnlyItsOwnContribution` runs three histories that differ in one client, and compares the held groups, the releases, the events and the exact sums.
Before the fix, the client changed eight other contributions by 0.52 each. The sums are read before the noise, so the test needs no common noise key.
