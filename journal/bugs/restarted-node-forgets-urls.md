# A restarted node forgot recent model URLs

**Found by** an independent tester (a model), in 7 of 12 records of its checker.

**Symptom.** A resumed download got 404 from a restarted node within the URL's two further versions.

**Cause.** Only memory records the models of the previous versions. A node that skipped a version had the same gap.

**Fix.** Until it has decoded three consecutive versions, a node asks its peers for a model that it does not know.

**Limit.** If all nodes restart at once, none knows the replaced models, and the client checks in again. Storing the earlier catalogs would triple the ledger's writes for each epoch.

**Test.** `TestRestartedNodeServesRecentModelURL`, which was an expected failure.
