# One client supplies 99% of the first release of a buffer of 0.2.0

**Found by** the developers, from reading (K42). It was not shown on processes.

**Symptom.** A buffer holds an update in rows that no other client uses. After the buffer's migration, that client supplies 0.987 of the released change's squared norm. The limit is 0.4, and it holds without the migration.

**Cause.** Release 0.2.0 did not record which client uses which rows. The estimate spreads each client over all rows, so nothing limits the optimizer's amplification of the rare ones.

**Not fixed.** A buffer whose row sums were lost has `HasEstimatedSlots`, which permits only equal amplifications. With that flag set in `LegacySeedState.Migrate`, the test's assertion holds, and the other tests of the engine and the aggregator pass.
That change was not run in a rolling upgrade.

**Test.** `TestClientWithItsOwnRowsDoesNotDominateReleaseOfMigratedBuffer` is an expected failure.
