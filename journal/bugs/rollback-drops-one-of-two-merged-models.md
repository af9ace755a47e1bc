# A rollback restores only one of two merged groups that one split separated (open)

**Found by** an independent tester (a model), once, in a history.

**Symptom.** Groups 36 and 40 were merged into 38. A split created group 43 "for the former clients of group 40". A rollback of 38 gave 43 the model of 36, and that of 40 did not return.

**Cause.** The split's child is coincident with both folded groups. `restoreModel` keeps the model with the larger support and drops the other, whereas `recordSeparatedGroup` names the latest fold.
The split and the rollback need not be in one epoch.

**No fix was implemented.** Restoring the other group as a pinned one would [duplicate a community](rollback-duplicates-dialect.md) if both were parts of it, which is possible in the
finder's history: an operator had split 40 from 36 one version earlier. If they are two communities, the child's centroid lies between them, so it must also be reverted, with its support, locales and transition.

**Test.** `TestRollbackRestoresBothMergedGroupsThatOneSplitSeparated` is an expected failure.
