# A backup at the disks' group limit was refused by identical disks

**Found by** the independent tester `boundaries` (a model), also on 0.4.0. A task that splits had brought to 63 groups needed 256 MiB on each node of a new cluster, which had 248. Only 133 of 700 MiB had been in use.

**Cause.** Splits use each peak of a limit that varies with the nodes' reports, and the checkpoints of folds raise the plan without a check. A restore applied the same plan without tolerance.

**Invariant.** A restore admits a task whose groups the disks would never force it to retire.

**Fix.** A restore omits the plan's headroom for payloads, which is a fifth. What remains covers the complete history, three epochs and an outage, so the rule that retires groups does not apply.

**Failed attempt.** I first omitted the space for an outage too. A review (by a model) showed that this weakened the promise that the groups fit with a third of the voters down.

**Open.** From six voters on, an outage needs about all of that headroom, so the bug remains there (`TestTwelveNodesRestoreATaskSlightlyAboveItsPlan`). A task that is restored after such a one is refused with any number of voters, since the first keeps its whole plan; the independent tester `copies` (a model) showed that, and it has no test.
The cause would have to go: splits should use the lowest recent limit, and folds be checked.

**Cost.** A task that is restored into that headroom can accept a lower rate, and splits only by replacing a group.

**Left.** `restore --replace` still needs space for both states, as documented.

## Planning with outdated free space

A lead of the independent tester `storage` (a model). A restore and a successor measured the disks before they read the backup or the clients, so they overlooked every task that was created meanwhile. They now use the latest reports at their last step.

**Open.** Two creations at the same moment still both succeed (`TestSimultaneousCreationsShareTheDisks`). Rejecting the second in the ledger is not enough, since the voters report a new task's plan only once they have decoded its catalog.

**Tests.** `TestTaskSlightlyAboveItsPlanIsRestoredOnTheSameDisks` and `TestRestoreIsPlannedBesideATaskThatWasCreatedMeanwhile` failed before the fixes.
