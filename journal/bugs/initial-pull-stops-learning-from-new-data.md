# A small task without reports hardly learned from new data

**Found by** a developer (a model), while testing a stronger [pull against overfitting](unchecked-overfitting.md). It is a regression of that fix.

20 devices trained a logistic regression on 10 new examples in each round. The error rate after 40 rounds, on real processes with two seeds:

| Initial model | 0.3.0 | With the pull | Fixed |
|---|---|---|---|
| 0.32, 0.34 | 0.09, 0.09 | 0.29, 0.21 | 0.09, 0.09 |

**Cause.** The pull took all variance of the signatures as that of a fixed data set. The noise of new data averages out over the rounds, so the model stayed near the initial one for no reason.

**Fix.** A group tracks the norms of the signatures of 8 clients. The variance is multiplied by the share of the returning ones whose norm has never changed, or not for a week.

**Tests.** `TestSmallUncheckedTaskLearnsFromNewData`, whose error falls from 0.55 to under 0.3; `TestRepeatingShareFollowsChangesOfSignatures`; `TestErasureRemovesTrackedClient`.

**Cost.** 0.3 KB of state for each group, and 4 bytes for each of a group's updates in a node's partial sum. Clients whose data changes only in part count as having new data, and can overfit as in 0.3.0.

**Limit.** A client that sends an old signature with new data still counts as repeating.
