# A restore that had taken effect was reported as refused

**Found by** an independent tester (a model), as a lead from reading. `committed_restore_is_rejected.py` then showed it on three processes.

**Symptom.** A follower proposed the last step of a restore, and was cut off while the others wrote over 80 MiB of log. The task existed, and the request ended with a definite refusal: `operation_rejected` for the default task, and `unavailable` for a named one.

**Cause.** The follower got the commit in a snapshot, which has no outcomes. It proposed the command again, and reported that copy's rejection.

**Fix.** After a rejection, the restore has succeeded if the task has its namespace, which is random.

**Test.** `TestRestoreWhoseCommitArrivesInSnapshotSucceeds`.

**Same mistake elsewhere.** `CreateTask` and `AddTask` already read the state again after a rejection. An [evaluation report](blocked-report-applied-later.md) had it too.

**Cost.** None.
