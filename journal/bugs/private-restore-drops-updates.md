# A private restore dropped acknowledged updates

**Found by** the developers (K3), and shown on processes by an independent tester (a model).

**Symptom.** Of 40 updates that were acknowledged before a backup, 0 were in the restored task's model three windows later. The status counted them as applied.

**Cause.** The original task may have released the backup's sums, and a second release with other noise would spend their budget twice. So the restore removed them.

**Fix.** The releases of one sum divide its budget (`internal/learn/privacy/backup.go`). A backup's seal has a flag, by which each group counts the backups of its open and its closed sum
before the first byte is written. The original then releases such a sum with 0.8 of its ρ. Backup `n` has 0.2 / (n (n + 1)), and stores the key of that noise, so all its restores are one release.
The shares add up to less than 1 for any number of backups and restores, although no copy knows of another. A merge takes the larger count and all keys.

**Rejected.**

- The same noisy value as the original. The original adds later updates to the sum, so the part before each backup needs noise of its own: hourly backups would multiply the variance of every release by 7.
- Charging the second release. The updates of the 30 days before the backup would exceed `epsilon`, by an amount that grows with the restores.
- Ending the window at a backup. It has the first cost, and a backup of a large model would wait minutes for the releases.

**Cost.** A window with a backup has 1.12 times the noise; I did not measure the effect on losses. A restored sum has 3.4 times the noise or more, and so a smaller step.
An upgraded node refuses a private task's backup until the ledger has format 4. The backups of 0.3.0 still lose their sums: their original spent the whole budget.

**Tests.** `TestPrivateRestoreKeepsAcknowledgedUpdates` was an expected failure. The audit `restores` of `TestPrivacyOnProcesses` combines six releases of one sum into their best linear estimate.
It has 0.92 times the precision that the budget allows; with the planted bugs 4.77 (ordinary noise at a restore) and 1.17 (a new key for each restore).

The audit `faults` and `TestPrivateSumIsReleasedOnceAcrossLeaderChangesMergesAndRestores` asserted the loss, and now assert the release.
An independent tester (a model) found that the latter had lost its limits on the other indexes, and that no test saw a closed window or a merge without the noise of their backups.
The limits are back, on the velocity, which no backoff scales. `TestBackupOfClosedWindowAddsNoise` and `TestMergeKeepsBackupsOfBothGroups` fail with those two planted bugs.
