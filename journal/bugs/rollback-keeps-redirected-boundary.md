# A rollback does not restore a third group's boundary

**Found by** an independent tester (a model).

**Symptom.** A dialect has a boundary against its language. An operator merges the language into a distant group, and rolls that back. Clients near the boundary then change their group:
with three seeds on real nodes, the dialect kept 19 of 21, 20 of 20 and 17 of 21 such clients. A merge in the other direction changed none.

**Cause.** `redirectBoundaries` points the boundary at the successor, and `restoreGroup` does not point it at the restored group. The distance alone decides until the reviewer fits a new boundary.

**Fix.** Open, and none was implemented. The state does not record which boundaries a merge has redirected. Pointing all boundaries against the successor at the restored group would break those that were fitted against the successor, before the merge or since.
An exact fix needs a new stored field in each boundary.

**Test.** `TestRollbackRestoresBoundaryOfThirdGroup`, an expected failure.
