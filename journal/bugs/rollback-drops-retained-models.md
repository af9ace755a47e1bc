# A rollback dropped the retained models of other merges

Found by an independent tester (a model).

- **How it showed.** After two merges into one group, the rollback of the second also took the first merged community's model away from it.
- **Cause.** `rollback.resetModel` restarted all of the group's vectors and its check.
- **Fix.** It keeps the retained models. Only an undone fold drops its own, since that model is then served again.
- **Test.** `TestRollbackKeepsTheRetainedModelsOfOtherMerges`.
