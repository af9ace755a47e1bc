# One client supplies 99% of the first release of a buffer of 0.2.0

**Found by** the developers, from reading (K42).

**Symptom.** A buffer holds an update in rows that no other client uses. After the buffer's migration, that client supplies 0.987 of the released change's squared norm. The limit is 0.4, and it holds without the migration.

**Cause.** Release 0.2.0 did not record which client uses which rows. The estimate spreads each client over all rows, so nothing limits the optimizer's amplification of the rare ones.

**Undone attempt.** The migration set `HasEstimatedSlots`, which permits only equal amplifications. An independent tester (a model) upgraded real clusters of 0.2.0: the client's share fell from 98.7% to between 15% and 19%.
But every row then gets the smallest amplification, which includes cancellation. With ordinary deltas the release shrank to between 8% and 80%, and one row in which two clients cancel nearly erased it. That harms every such group, so the change is reverted.
It also missed a buffer that had passed through 0.3.0, and uneven weights still gave 44%.

**Test.** `TestClientWithItsOwnRowsDoesNotDominateReleaseOfMigratedBuffer` is an expected failure.
