# A rollback published a lost coverage

**Found by** an independent tester (a model).

**Symptom.** Check-ins got 503 until a discard.

**Cause.** The rollback did not read the coverage, which the router needs.

**Fix.** It reads each restored coverage, and fails as for a lost model.

**Test.** `TestRollbackFailsIfCoverageIsLost`.

**Cost.** One read for each restored group. Such a rollback needs a discard first.
