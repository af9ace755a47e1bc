# A full destination could never be pruned

**Found by** the independent tester `reports` (a model): R2.7.

**Symptom.** With the quota reached, every run with a lower `--keep` failed and deleted nothing.

**Cause.** Pruning followed only a complete backup. The failed runs also kept their chunks, which took the remaining space.

**Fix.** After a refused write, the command deletes the unfinished runs and all but the last `--keep` backups that it has read and found intact, and repeats the backup once. [The design](../backup-inventory.md) has the alternatives.

**Cost.** Servers report a lack of space in many ways, so any failed write counts. After one, the chunks of the failed run are sent again, and a concurrent run of the same task fails.

**Tests.** `TestFreeSpaceDeletesFailedRunsAndKeepsAnIntactBackup`. `TestOverlappingAndCrashingRunsNeverDamageAKeptBackup` now includes such deletions.
