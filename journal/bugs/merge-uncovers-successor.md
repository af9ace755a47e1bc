# After a merge, the successor's clients get the initial model (open)

**Found by** an independent tester (a model), with one `acfl group merge` of 20 clients into a distant, pinned group of 12.

**Symptom.** From the first release after the merge, the successor's clients got the initial model (loss 0.98), although the group's model had 0.09 for them. That lasted to the end of the run: 19 of 24 rounds.

**Cause.** The merged centroid lay outside the successor's coverage, so the release moved the coverage and set `Unproven`, which uncovers every client.
Only a mean gain over the initial model clears it. The release was a small step, which still harmed the merged majority, and no later trial passed.

**Undone fix.** In a composite group, the winner of a trial keeps the former coverage while that excludes the centroid and the dissimilar voters do not gain over the initial model.
For a quadratic loss the successor's clients then still gain: a point between two optima is never farther from both than the initial model is.
The evidence is only that of the trial's voters, including deferred ones, since other gains describe an earlier model. It costs one more read of the coverage at such a release, and changes no format.
Only an operator's merge makes a group composite, so the reviewer's folds and splits are unchanged.

| One node, pinned successor of 12 clients | Its clients' loss before the fix | After |
|---|---|---|
| Merge of 20 | 0.98 | 0.05 to 0.08 |
| Merge of 12 and 12 | 0.98 | 0.06 to 0.08 |
| Merge of 12 | 0.01 | 0.01 |
| Retirement of 20 | 0.01 | 0.00 |
| Merge of 20, no loss reports (the mixed model) | 0.72 | 0.72 |
| Merge of 60 | 0.98 | 0.98 |

**Why it is undone.** The argument above holds only if both communities' losses have the same curvature. An independent tester (a model) merged 30 clients into 12 in a regression whose communities hardly share features.
The 12 were served 5.6 to 10 times the initial model's loss in 9 of 9 runs, against the initial model before. That is worse than the old bug. `release approve` also bypassed the fix.

**Never fixed.** A merged majority of about 70% or more passes every trial, so the served model becomes that majority's, and the successor's former model is stored only in the merge's checkpoint.
Its clients get the mixed model or the initial one, until a rollback. Merging the smaller group into the larger avoids it, since the merged group's model is retained.

| Attempt | Result |
|---|---|
| Keep the former coverage after every trial | With 30 clients against 6, the successor's clients get an error of 1.09, against 1.01 with the initial model. Typical clients never evaluate the initial model |
| Count a composite group's uncovered voters as foreign | The successor's clients keep their model for a day, and then get the initial model as before |

A fix must retain the successor's model too. Routes, tickets, pins and rollbacks identify a retained model by the ID of a group that is not live, so it needs an identity of its own.

**Tests.** `TestSuccessorClientsKeepServedModelThatHarmsMergedMajority` and `TestSuccessorClientsKeepTrainedModelAfterMergeOfLargeMajority` are expected failures. `TestCoverageFollowsServedModelThatHelpsMergedMajority` fails with the first attempt.
