# `backups --verify` missed the loss of any backup but the latest

**Found by** the independent tester `archives` (a model): `verify_misses_earlier_backup.py`. With 3 of 4 backups gone it passed.

**Cause.** Pruning takes no lock, so the inventory can be older than a deletion, and every absent earlier backup was taken for a deleted one.

**Invariant.** A deletion is announced before it happens.

**Fix.** A manifest stores its command's `--keep`, which costs no further write. A recorded backup is lost unless a later manifest's count would delete it. One of release 0.4.0 announces any deletion.
Only the manifests count whose commands have not yet recorded their result. Before that rule, a new task's count excused the loss of an earlier task's backups, as the independent tester `outlets` (a model) showed with `verify_misses_loss_of_earlier_task.py`.
A full destination takes no manifest, so that command [leaves the manifests of its deletions](interrupted-deletion-reads-as-loss.md).

**Wrong guesses.** Counting all later backups against each manifest missed losses after a raised `--keep` or a manual backup. And the deletions on a full destination can remove the manifest that explains an earlier one; the random test showed that.
At first every lower ID counted as recorded, although a slower run can complete later. The independent tester `upgrades` (a model) showed that false loss with `concurrent_backups_report_false_loss.py` (`TestDeletionByASlowerConcurrentRunIsNoLoss`).

**Cost.** One rare case reports a deleted backup as lost, until the next backup: a command that is overtaken by a later one between its manifest and its deletions, if the later one's inventory stays.

**Tests.** `TestVerificationReportsLossOfEarlierBackup` was an expected failure. `TestExactlyTheBackupsThatNoCommandHasDeletedAreLost` runs random histories, and removes each backup in turn.

**Still open.** The independent tester `quotas` (a model) showed the overtaken command with `overtaken_backup_reports_loss.py`; `TestDeletionByAnOvertakenRunIsNoLoss` is an expected failure.
Letting only a command settle its own manifest would end it, but a killed command's count would then excuse real losses for as long as its backup is kept.
