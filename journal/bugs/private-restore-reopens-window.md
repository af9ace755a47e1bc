# A private restore could reopen a window that the original had used

**Found by** an independent tester (a model) as a lead from reading; two attempts on processes had not shown it.

**Symptom.** In a test on simulated nodes, the original accepted an update in window 2, and the restore counted only window 1 as spent. So a client could use window 2 twice.

**Cause.** The restore skipped the wall time since the backup's start. But a backup's seal adds no task time, and the leader's next seal makes up for it.
The backup was therefore behind by up to an epoch interval, and by more after a stall or a loop of flushes.

**Fix.** The leader's seals of a private task record the wall time up to which they count, and the restore skips the time since then.

**Cost.** A backup just after an outage counts that outage as spent.

**Test.** `TestPrivateRestoreReopensNoWindowOfTheOriginal`.
