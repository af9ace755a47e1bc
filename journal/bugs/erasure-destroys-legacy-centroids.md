# An unrelated erasure destroyed the centroids in a checkpoint of 0.3.0

**Found by** independent testers (models). It was a regression of [two](erased-signature-remains.md) [fixes](legacy-signature-after-setting-change.md).

**Symptom.** After any erasure, the rollback of a merge of 0.3.0 gave communities of 20 clients the initial model.

**Cause.** Such a checkpoint lists no clients. Without a confirmation, or a release of several clients, its centroid can be one client's, so every erasure made it random.

**Fix.** The erasure still removes the centroid, but first uses it to select the stored samples of its remaining clients. If there are at least two, their mean replaces it. A retained model's coverage gets [its own estimate](erasure-moves-retained-coverage.md).
If the successor's saved centroid is random nevertheless, a rollback keeps the live one.

**Rejected.** No stored number proves several clients: one that reports rarely gains full weight each time, and its signatures can vary. An estimate at the rollback could no longer tell the two sides' samples apart.
`HasChangedMinReleaseClients` stays, since a release keeps the exact centroid without any samples.

**Cost.** One request for each voter's samples at the first erasure. Without samples, as just after a restore, the folded group still gets a random centroid: `TestRollbackOfLegacyMergeAfterErasureWithoutSamples` is an expected failure.

**Tests.** `TestUnrelatedErasureKeepsModelsOfLegacyMerge` and `TestRollbackKeepsLiveCentroidIfSavedOneIsErased`.
