# The libraries used another task's bodies

**Found by** an independent tester (a model).

**Symptom.** After a task was deleted and created again, devices stored the old reference under the new task, and `get_group_model` added the new task's offsets to the old reference.

**Cause.** A URL names a task by a reusable name. No library compared the ETag, which starts with the task ID, with its own task.

**Fix.** All three compare it for the reference, the frozen tensors and served models. On a difference they read the task again: if it changed, the call fails with `task_mismatch`, and otherwise the request is repeated. Python's refresh of the settings no longer adopts another task. The cache keys changed, so unchecked bodies of older releases, and Python's signature, are not used.

**Cost.** Each device downloads the reference and the frozen tensors once more. Behind a proxy that removes or replaces the ETag there is no check.

**Tests.** `TestClients/foreign_task`, `TestUnverifiedCachedReferenceIsReplaced`, `TestGroupModelOfReplacedTaskIsRefused` and `test_task_identity.py`. Java's recovery from an old cache has no test.
