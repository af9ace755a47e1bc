# The leader aborted only one abandoned restore

**Found by** an independent tester (a model).

**Symptom.** If the node of a second restore was killed within 10 s of an abort, its blobs stayed on every node.

**Cause.** The leader aborted only when its count of consecutive checks with blobs was exactly 7.

**Fix.** It aborts at every seventh check, which also repeats a failed proposal.

**Cost.** None.

**Tests.** `TestSecondAbandonedRestoreLeavesNoBlobs`.
