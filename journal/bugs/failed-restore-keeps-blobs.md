# A failed restore of the default task left its blobs (K59)

**Found by** the developers, and shown on processes by an independent tester (a model).

**Symptom.** A truncated backup of 17.7 MB left 17.8 MB on each node.

**Cause.** Blobs are collected by the catalog, and there was none. Deleting them at the abort could also delete those of a concurrent restore.

**Fix.** The ledger counts the aborts. A restore or a creation stamps its blobs with the count at its start, and is rejected if that has changed. So while there is no task, a lower stamp is garbage.
A node confirms by a linearizable read that there is none, since the first epochs of a task have low stamps too.

**Cost.** A failed restore also fails a concurrent one of the same task.

[A restoring node that stops](stopped-restore-keeps-blobs.md) proposes no abort.

**Tests.** `TestFailedRestoreOfDefaultTaskLeavesNoBlobs` was an expected failure, and now also runs a slow restore during the collection. `TestAbortRejectsConcurrentCreation`.
