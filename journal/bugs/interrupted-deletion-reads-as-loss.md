# A kill on a full destination made `--verify` report a loss

**Found by** the independent tester `archives` (a model): once in `fuzz_concurrent_backups.py`. [The detection of losses](verification-misses-earlier-backup.md) caused it.

**Cause.** A deletion must be announced before it happens, but a full destination takes no write. `FreeSpace` recorded its deletions after them, so a kill in between, or a concurrent command's older inventory, left them unexplained.

**Fix.** `FreeSpace` deletes a backup's marker and objects, and leaves its manifest until the next `Prune`, which is announced. That remainder explains the absence. The additional write of the inventory is gone.

**Rejected.** Deleting the inventory first frees too little, and forgets the deleted tasks.

**Cost.** An earlier backup that loses its marker and an object, but not its manifest, reads as deleted. The loss of the latest one is still reported. `TestEarlierBackupWithoutItsMarkerAndAnObjectIsLost` is an expected failure.

**Tests.** `TestInterruptedDeletionInAFullStoreIsNoLoss` ends the deletion at each operation. `TestExactlyTheBackupsThatNoCommandHasDeletedAreLost` now also omits the inventory around it, and passed 600 seeds.
