# Several tasks exceeded the node's memory (R2.3)

**Found by** the independent tester `storage` (a model).

**Symptom.** One node with 3,072 MiB and eight tasks of 2 million parameters peaked at 4,276 to 4,936 MiB. One task with the same load took about 2,450.

**Cause.** The node budgets a sixth of its memory for payloads and a sixth for epochs, but gave each task its own.

**Invariant.** Each of the four large users of memory has one limit for the node.

**Fix.** The tasks share one `payload.Cache` and one `epoch.Memory`. The latter counts the partial sums in transit, the stepped models, and the sums that the workers hold.
The limits on cores stay with each task, so that a task whose step waits for a blob does not stop those of small tasks. The same load peaked at 2,784, 2,800 and 2,801 MiB.

**Cost.** A busy task evicts the payloads of the others, whose owners then read them from the disks. Steps of large models in different tasks take turns.
The sums that an owner has gathered for its next four steps are still not counted, so that part grows with the tasks that step at once.

**Tests.** `TestStoresShareOneCacheAndKnowTheirFirstCachedStamp` and `TestSumsOfAllTasksShareOneLimit`. They test the shared types, which did not exist before, so only the tester's script was seen to fail.
