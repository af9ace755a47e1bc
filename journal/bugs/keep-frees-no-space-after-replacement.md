# After `restore --replace`, a lower `--keep` could not free a full destination

**Found by** the independent tester `late` (a model): `full_destination_keeps_replaced_backups.py`. Every backup failed.

**Cause.** A task's continued series came only with its backup, which a full destination never received.

**Fix.** `GET /v1/tasks` has `continued_series`. `Prune` and `FreeSpace` now take the same list, so neither can omit a part of it.

**Test.** `TestLowerKeepFreesAFullDestinationAfterAReplacement`.
