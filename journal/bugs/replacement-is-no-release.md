# After a replacement, a group's latest release was a withdrawn one

**Found by** the independent tester `dashboard` (a model): the second row of R6.5.

**Symptom.** After `restore --replace`, the dashboard and `acfl group history` listed the withdrawn version 50 last, while version 19 was served.

**Cause.** Only `Publish` carried samples for the groups' histories.

**Fix.** `ReplaceTask` carries one for each group, which the ledger stores as a release. A cluster that still has a node of 0.4.0 sends none, so no replica writes other bytes.

**Test.** `TestReplacementIsTheLatestReleaseOfEachGroup`.
