# After all nodes restart, a recent model URL gets 404 (H2, open)

**Found by** an independent tester (a model).

**Symptom.** 9 downloads got 404 within the URL's two further versions, each within 3 s of a power loss of all nodes. No other fault caused one in 53,452 downloads. The client has to check in again.

**Cause.** `listReleasedModels` keeps the replaced models only in memory. [A restarted node asks its peers](restarted-node-forgets-urls.md), but here none of them has the list.

**Fix.** None was attempted. Both the list and the digests that the collection retains would have to be stored, in a new format.
Rejected: finding a blob by the digest in the name would serve expired and unreleased models, and stored earlier catalogs would keep erased clients' data.

**Test.** `TestRecentModelURLSurvivesRestartOfAllNodes`, an expected failure.
