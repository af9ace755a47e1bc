# A merge moves the successor's clients off their pinned substitute (open)

**Found by** an independent tester (a model), beside [the end of a pin at a fold](fold-ends-pin-of-successor.md). The error rose from 0.30 to 1.05.

**Symptom.** A paused dialect has pinned a good version of its language's model, whose latest release is bad. An operator merges an unrelated group into the dialect's.
On 3 nodes the dialect's error rose from 0.19 to 4.08, and stayed at 0.19 without the merge (one run each).

**Cause.** The merged centroid lies between the two communities, so the language's group is now nearer to the dialect and wins its clients. They get that group's own model, to which no pin applies.
The folded side can move likewise: after a language was merged into an unrelated group, a dialect's group won its clients, whose error rose from 0.05 to 0.46 until the rollback.

| Attempt | Result |
|---|---|
| An operator's merge of distant groups leaves the successor's centroid | The test passes, but the merged clients go to a third group and train its model. `TestOperatorMergeOfDistantGroupsKeepsItsClients` fails, so it was undone |

A fix needs a centroid for each side of such a merge, or a route that depends on a client's former group. Both change the stored state and every check-in.

**Test.** `TestMergeOfDistantGroupKeepsPinnedModelOfSuccessorClients` is an expected failure.
