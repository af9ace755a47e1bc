# The rollback of a merge duplicated a dialect that a third group had split off

Found by an independent tester (a model). It was a regression of [the rollback by lineage](rollback-guesses-lineage.md).

- **How it showed.** A dialect was merged into an unrelated group. Its clients went to their language's group, from which the reviewer split them. The rollback then added a second, pinned group for them.
- **Cause.** Only a descendant of the rolled-back group could count as the folded one.
- **Fix.** Any group that was created since the fold also counts, if the two centroids differ by no more than their noise and the shift that `group_cost` requires (`Pool.IsSameCommunity`).
- **Test.** `TestRollbackAddsNoGroupForClientsThatAThirdGroupHasSplitOff`. The tester's script ends with 3 groups instead of 4, and the scripts for unrelated groups still pass.
- **A regression of that fix.** An independent tester (a model) showed that the noise of a one-client centroid made an unrelated community count as the same (error 0.07 to 0.47). The folded centroid must now have the precision of 4 clients: `TestRollbackDoesNotTakeAThirdGroupsChildForAGroupOfOneClient`.
