# A restore revived a private task's expired tickets

**Found by** an independent tester (a model).

**Symptom.** A ticket of window 1 got 410 in window 6. After a restore it got a receipt in window 7, and used up its client's window.

**Cause.** A restore adds the time since the backup to the schedule's offset, and the check added that offset to the ticket's task time too.

**Fix.** The task records each restore with its version and the time that it skipped. A ticket's window uses the offset of the ticket's own version.

**Test.** `TestRestoreKeepsPrivateTicketExpired`, which was an expected failure.
