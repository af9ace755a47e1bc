# An interrupted `acfl member remove` could not be completed

**Found by** an independent tester (a model). Release 0.3.0 has the bug too.

**Symptom.** After Ctrl-C or a crash that followed the commit, the repeated command failed with `node 4 is not a member`. The inventory kept the node, so `acfl cluster status` failed permanently.

**Cause.** The rejection skipped both steps that follow the commit: the update of the inventory, and the wait until no data depends on the removed disk.

**Fix.** The node performs that wait before it rejects a non-member. After that rejection, the command removes the node from the inventory and succeeds, if the inventory has that node and the cluster's ID.
A mistyped ID still fails. Changing only the command, as the finder suggested, would have reported success while acknowledged updates could still depend on the disk.

**Elsewhere.** `member add` and `member replace` are idempotent, and do not write the inventory. `init node` saves the inventory before the node's directory appears, so it can be repeated.

**Cost.** The removal of a non-member publishes two epochs, and fails with another error while a task is stalled.

**Limit.** A node of 0.3.0 rejects the repetition without the wait, and the command cannot tell the difference.

**Tests.** `TestRepeatedRemovalUpdatesInventory` and `TestRepeatedRemovalWaitsUntilNoDataDependsOnRemovedNode` fail without the fix.

**Reruns.** The finder's script showed the bug before the fix, and passed twice after it. Its control passed.
