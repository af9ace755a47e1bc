# A coverage of 0.3.0 kept an erased signature

**Found by** an independent tester (a model).

**Symptom.** Later backups held the signature of an erased client that had released alone on 0.3.0.

**Cause.** `inferMainClient` skipped a group that had released, and a periodic checkpoint copied its coverage.

**Fix.** Open. A failed attempt removed the condition on released updates from `inferMainClient`, and dropped the coverage in the first epoch that moved the centroid. On real processes the signature remained in both cases. Unconfirmed cause: the group also has a revision or a boundary.

**Test.** `TestErasureRemovesLegacyCoverageOfReleasedGroup`, an expected failure. The periodic checkpoint has no test.

**Cost.** None.
