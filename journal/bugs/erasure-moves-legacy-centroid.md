# An erasure moved a retained model to another community

**Found by** an independent tester (a model).

**Symptom.** After a merge on 0.3.0 and an unrelated erasure, the folded community's error rose from 0.07 to 1.07.

**Cause.** Samples were selected by the nearest saved centroid, without a distance limit.

**Fix.** Omit a sample that is nearer to the origin than to the saved centroid, and beyond twice its radius.

**Test.** `TestEstimateOfErasedCentroidOmitsDistantClients`.

**Cost.** A community that has moved that far gets no estimate. A nearer newcomer still shifts it.
