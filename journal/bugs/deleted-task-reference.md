# A partitioned node served a deleted task's reference

**Found by** independent testers (models).

**Symptom.** Devices and nginx stored the old reference under the new task, and decoded every packed model against it.

**Cause.** `GetReference` read the local state without a quorum, since a task's reference never changes. Its URL names the task only by a reusable name.

**Fix.** The read is linearizable. The frozen tensors already were. The libraries and the nginx file have their own checks, described in their own files.

**Cost.** One batched ReadIndex for each request. A node without a quorum now refuses the reference, as it does `GET /v1/task`.

**Test.** `TestLaggingNodeGivesNoAnswerOfADeletedTask/reference`, which failed before the fix.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
