# One failed catalog load lost the reviewer's samples

**Found by** an independent tester (a model), as a lead.

**Symptom.** A new leader whose first catalog load failed reviewed without the stored samples for its whole term. Shown in a unit test of the retry loop, not on processes.

**Cause.** A node counted as done once it had replied, and its records were dropped after the error. One invalid record also dropped all later ones.

**Fix.** The records are kept until they have been observed. An invalid one is skipped with a warning.

**Test.** `TestSamplesOutlastFailedCatalogLoads`.

**Cost.** None.
