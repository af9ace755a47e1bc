# Five ways in which a rollback or a split did not undo a merge

**Found by** the independent tester `remnants` (a model), each in at least 3 runs on three node processes. The losses are the excess of a quadratic loss; local training has 0.09.

**Invariant.** A fold is undone once, and gives each side what it had: its group, head, size and pin. A model is withdrawn with the one that it descends from, unless its group can still be rolled back itself.
The undoing used to guess those facts from the present state. The fold's checkpoint now records them (`grouping.FoldRecord`). A record of 0.4.0 has none, and is undone as before.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rollback past a merge that a split had undone returned the dialect again, and the copy took its clients | The rollback did not know of the split | The record names the split's child | `TestRollbackDoesNotDuplicateSeparatedDialect` |
| A rollback to the first checkpoint left one community in 6 to 22 pinned groups | Every returned group was pinned | An initial seed that the reviewer removed before it passed any test returns without a pin | `TestRollbackPinsNoRedundantSeed` |
| A child that released from a faulty parent and was merged back returned with the fault | Only a child's present head showed its descent | A group records the inherited head that its first release replaces. Withdrawals follow those records through all ended groups | `TestRollbackWithdrawsReleaseOfChildThatWasMergedBack` |
| After merge, split, merge and split, the dialect started from the language's model (0.004 to 0.50) | The folded group had to have published its head | Any head but the successor's returns | `TestSecondUndoingOfMergeReturnsDialectModel` |
| After 60 clients were merged into a group of 40, the split left them the other side's head (0.485) | The reviewer makes the smaller side the child | The engine reverses such a split | `TestSplitOfSuccessorSideUndoesMerge` |

The random histories of the registry check the withdrawals against their own record of descent.

**Rejected.** Skipping every separated fold: if the child has started from the merged model and released nothing, the rollback is the only way to its earlier model. It then still returns the group.

**Costs.** To keep an initial seed that the reviewer found redundant, an operator must split and pin it. A reversed split drops the review's further splits of that group until the next search.

## A merged group lost its checkpoints

A faulty model that a group had released itself returned with it, and no rollback could withdraw it.

**Invariant.** A group that returns with its head can be rolled back as far as before its merge, up to the last fold into it.

The fold keeps the group's oldest periodic checkpoint that no fold follows, and returns it with the head. The checkpoint names the ended IDs that it has outlasted, so its rollback also withdraws their later entries.
I had expected a new stored layout, but the record of a folded seed could always hold checkpoints, and collection and backups follow them.

| Rejected | Objection |
|---|---|
| Keeping all checkpoints | Up to six more models for each fold, which can stay for good, and records that nest without bound |
| A checkpoint of the successor's model | The operator could withdraw the fault only by giving up all of the group's training |
| Deriving the ended IDs from the checkpoint's entry | A withdrawal can replace that with another group's entry, whose later ones would then be withdrawn |

The first version discarded the updates from every model of the ended IDs, also from the restored one, as the independent tester `quotas` (a model) showed.
The narrower range then kept those from a candidate that was ahead of the checkpoint, which `children` (a model) showed. The checkpoint now keeps its served mass.

**Cost.** One more model on the disks for each fold's checkpoint. A group that was merged before format 6 has none.

**Tests.** `TestGroupThatReturnsFromAMergeCanBeRolledBack` replaces the expected failure, and `TestCheckpointOfMergedGroupOutlastsCollectionAndRestore` runs on nodes. 300 random histories of the registry passed, with 54 such rollbacks.
