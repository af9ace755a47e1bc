# Metrics that arrived during a merge were dropped

**Found by** the independent tester `access` (a model), as a lead from the code.

**Cause.** A node names the report's live group, and the next epoch did not follow a merge that was published in between.

**Fix.** The epoch resolves the group of a metrics report, as it does for an update. Losses are still dropped, since they compare the merged group's own models.

**Test.** `TestMetricsOfMergedGroupCountForItsSuccessor` failed without the fix.
