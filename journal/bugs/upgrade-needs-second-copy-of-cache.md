# An upgraded device needed disk space for a second copy of its cache

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** With 20 MB of frozen tensors and 10 MiB free, all three libraries failed every round. Go also left a temporary file that filled the disk.

**Cause.** The [cache key changed](clients-verify-task-of-body.md), and the replacement was written while the unusable copy existed.

**Fix.** Each library deletes that copy first. Go leaves an empty file, so that [a failed replacement](upgraded-device-on-full-disk.md) stays tolerated, and removes its temporary file after an error.
A mapping retains the space of a deleted file, so Java compares the key without one, and truncates the compressed reference before it writes the expanded one.

**Cost.** Python commits one more transaction for each replaced body.

**Tests.** `TestConnectSucceedsIfUnverifiedReferenceCannotBeReplaced`, `TestFailedWriteLeavesNoTemporaryFile`, `unverifiedFileIsDeletedBeforeItsReplacement` and `test_unverified_body_is_replaced_without_space_for_second_copy`.
