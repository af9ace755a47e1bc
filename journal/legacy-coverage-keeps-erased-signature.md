# A coverage of 0.3.0 kept an erased signature

**Found by** the independent tester `checkpoints` (a model).

**Symptom.** Later backups held the signature of an erased client that had released alone on 0.3.0.

**Cause.** `inferMainClient` skipped a group that had released, and a periodic checkpoint copied its coverage.

**Fix.** Infer that client too, and drop the coverage in the first epoch that moves the centroid. A group with a revision, a boundary or a pin is still skipped.

**Test.** `TestErasureRemovesLegacyCoverageOfReleasedGroup`. The periodic checkpoint has no test.

**Cost.** All clients of such a group get its served model until no client dominates its centroid.
