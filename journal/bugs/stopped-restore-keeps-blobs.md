# A restore whose node stopped left its blobs

**Found by** the developers, in the fix of [failed restores](failed-restore-keeps-blobs.md).

**Symptom.** The blobs stayed on every node until the next abort or task.

**Cause.** Only the restoring node proposed the abort.

**Fix.** A leader that has blobs but no task asks the reachable voters every 10 s whether they are creating or restoring it. After seven consecutive denials it proposes an abort.
An error, as from a node of 0.3.0, is no denial. A mistaken abort deletes no needed blob, since the ledger rejects a creation that began before it.

**Cost.** A restore fails, and must be repeated, if its node is cut off from the leader for over a minute, or if it starts between the last denial and the abort.

**Limits.** The imported ledger records stay until the task exists. A leader that received none of the blobs does not abort. The blobs of a successor have its predecessor's version as their stamp, and stay too.
`TestAbandonedRestoreWithoutBlobsOnLeaderLeavesNoBlobs` is an expected failure. An abort by any node that has blobs was not tried: one that cannot reach the restoring node would fail a healthy restore.

**Tests.** `TestRestoreWhoseNodeIsCutOffLeavesNoBlobs`, which was an expected failure, and `TestPausedRestoreIsNotAborted`.
