# A task without disk space kept nodes from voting and members from changing

**Found by** independent testers (models).

**How it showed.** A task that was suspended for disk space stalled at a merge or at a private release, and no wiped node voted again.
`member remove` timed out if a node had missed one of that task's blobs.

**Cause.** A suspended task has no reserve, but a merge and a due release still write blobs, and the epoch waited for them.
A serving node repaired that task's blobs only if the task's whole reserve fitted.

**Fix.** The merge is rejected after 10 s (epoch-errors-repeat-forever.md). An epoch without updates whose blobs cannot be stored for 10 s defers its releases.
A repair of a suspended task's blob now needs only the space beyond the other tasks' reserves.

**Tests.** `TestEpochWithoutSpaceDefersItsReleaseAndRejectsItsMerge` and `TestServingNodeRepairsTheBlobsOfASuspendedTask` failed without the fix.

A private task that was still without space when its next window ended stalled as before, until [a later fix](private-window-stalls-epochs.md).

**The stall with free space (K16)** remained after that fix: with 483 MiB free, each epoch waited 13 s for a release of a few kilobytes.
An owner on whose disk the task is suspended now defers the release at its first failure (`TestEpochOfSuspendedTaskDoesNotStall`). A transient failure can therefore delay such a release by one epoch.
The refusal of uploads has no test. On three simulated nodes it lasted while the reserve did not fit, as documented, and ended 2 s after the space had returned.

The script of the member's removal now ends in its set-up, because the restarted node reports `repairing` for over 40 s. A copy that accepts that state passes, as does its control.
