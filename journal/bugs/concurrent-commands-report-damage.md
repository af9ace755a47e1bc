# Concurrent commands reported damage in an intact destination

**Found by** the independent tester `buckets` (a model): `concurrent_backups_report_damage.py` and `verification_during_pruning_reports_damage.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 15 of 40 concurrent backups to one bucket exited with "acfl.inventory differs". [The inventory](../backup-inventory.md) introduced it. | Its read-back took another command's inventory for damage. | Any inventory with a valid checksum passes, since an outdated one is safe. | `TestOnlyADamagedReplacementOfTheInventoryFailsItsWrite` |
| `--verify` failed for a backup that `--keep` deleted meanwhile, also in 0.4.0. | It listed the backups once. | After a failure it reads the destination again. If a deletion explains it, the new backups are verified instead. | `TestBackupThatIsDeletedDuringItsVerificationIsNoDamage` |
