# A rollback loses the threshold of a coverage

**Found by** an independent tester (a model).

**Symptom.** A covered minority gets the initial model until the next loss reports.

**Cause.** `SavedCoverage` omits `InitialGains`, and `Restart` clears them.

**Fix.** Open. The gains hold client keys, so the threshold needs a stored field of its own.

**Test.** `TestRollbackRestoresCoverageThreshold`, an expected failure.

**Cost.** None.
