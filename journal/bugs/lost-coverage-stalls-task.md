# A lost coverage stalled its task

**Found by** an independent tester (a model).

**Symptom.** No node decoded the catalog, so no discard could be published.

**Cause.** The router reads every coverage.

**Fix.** While a discard is pending, the router omits a coverage that a majority lacks, and the step computes a new one.

**Test.** `TestDiscardEndsStallOfLostCoverage`.

**Cost.** Until that epoch is published, all clients of the group get its served model.
