# A client without a signature got another group's model (R3.7)

**Found by** the independent tester `operator` (a model): after a merge was undone, all 20 refreshing clients of the returned group got the other group's model (`returned_group_loses_refreshing_clients.py`).
The independent tester `procedures` (a model) found the same kind in a task from `task create --from`: a deferred client got the largest group's model instead of its inherited group's, with an excess loss of 0.45 against 0.01.

**Cause.** Three readers of a client's record each resolved its group in their own way. The check-in followed merges but not their undoing, and ignored the group in the predecessor task.

**Fix.** `View.ResolveClientGroup` is the only one. `acfl client show` still names a group only beside a receipt, because the CLI of 0.4.0 assumes that.

**Tests.** `TestClientFollowsUndoneMerge`, `TestClientWithoutUpdateInSuccessorTaskHasItsInheritedGroup`.
