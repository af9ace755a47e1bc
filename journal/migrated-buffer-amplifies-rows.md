# One client supplies 99% of the first release of a buffer of 0.2.0

**Found by** the developers, from reading (K42). It was not shown on processes.

**Symptom.** A buffer holds an update in rows that no other client uses. After the buffer's migration, that client supplies 0.987 of the released change's squared norm. The limit is 0.4, and it holds without the migration.

**Cause.** Release 0.2.0 did not record which client uses which rows. The estimate spreads each client over all rows, so nothing limits the optimizer's amplification of the rare ones.

**Fix.** The migration sets `HasEstimatedSlots`, as the loss of the row sums does, which permits only equal amplifications.

**Cost.** That one release amplifies no rare row.

**Test.** `TestClientWithItsOwnRowsDoesNotDominateReleaseOfMigratedBuffer` failed before.
