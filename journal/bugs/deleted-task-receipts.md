# A lagging node answered uploads from a deleted task

**Found by** independent testers (models).

**Symptom.** A node that was paused while a task was deleted and created or restored again gave receipts for updates that no task
applied. It also gave `sequence_conflict`, on which a library renumbered a body that was then applied twice.

**Cause.** `Upload` trusted the local client record, because "a sequence number never falls". That holds for a task's number, but requests name a task by its name.

**Fix.** The local state now decides only whether to propose an upload, and the ledger rejects a proposal for a deleted task.
Every other result is computed again after a linearizable read (`validateUpload`).
For the other routes, `Node.serveRequest` confirms the task list before any final refusal of a named task; an evaluation ticket's refusal had the same fault.
The remaining local answers are the status, retryable refusals, and immutable URLs, which contain the task's ID.

**Cost.** One batched ReadIndex for a resend, and up to two for a refusal. An invalid body is parsed twice. An accepted upload needs no further round trip.

**Test.** `TestLaggingNodeGivesNoAnswerOfADeletedTask`; its four cases failed before the fix.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
