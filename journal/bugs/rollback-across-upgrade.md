# A rollback after the upgrade duplicated a group

Found by an independent tester (a model). It was a regression of [the rollback by lineage](rollback-guesses-lineage.md).

- **How it showed.** Release 0.3.0 merged two groups and split them again. After the upgrade, a rollback of that merge left 3 groups for 2 communities.
- **Cause.** The lineage was a new field of the seed, which 0.3.0 had not written. A node of 0.3.0 also dropped it during a rolling upgrade.
- **Fix.** The field is gone. The ledger's index of the events, which every release has stored, supplies the lineage (`View.GetSplits`). That also lifts the limit of 16 splits.
- **Test.** `TestRollbackAfterRestartFindsTheSplitThatUndidAMerge` fails without the index. With real processes, 0.3.0 first and then the new binary: 3 groups before, 2 after.
- **Cost.** One map entry in memory for each split.
