# An unrelated erasure moved the coverage of a retained model

**Found by** an independent tester (a model). It was a defect of [an earlier fix](erasure-destroys-legacy-centroids.md).

**Symptom.** Release 0.3.0 had merged a large group into a small one, and that into a third. After the erasure of a client of a fourth group, the small community got the initial model (loss 0.005 to 0.895), and some clients of the large one got the small one's (mean loss 0.001 to 1.545).

**Cause.** The erasure replaces a centroid in a checkpoint of 0.3.0 with an estimate, and centered the retained model's coverage on that too. The first merge had moved the centroid away from the clients for which the model had passed.

**Fix.** The coverage gets its own estimate, from the stored samples that the former coverage includes and that are not nearer to another merged group's centroid. With fewer than two, the model is dropped.

**Rejected.** The former coverage cannot stay, since it can be the erased client's signature.

**Elsewhere.** The [discard of a lost coverage](discard-moves-coverage.md) and the [rollback to a checkpoint of 0.3.0](rollback-moves-coverage.md) also center a coverage on a centroid. Both are open.
The rollback of the later merge still shows the latter: the large community gets the small one's model (about 1.9), with or without the erasure. The small one kept its model in the control and in 1 of 3 runs with the erasure, and otherwise got the initial one.

**Cost.** One more pass over the fetched samples, and one read of a coverage, for each such retained model at the first erasure.

**Tests.** `TestErasureEstimatesRetainedCoverageFromCoveredClients` and `TestErasureDropsRetainedModelWithoutCoveredClients`.
