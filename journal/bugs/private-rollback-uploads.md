# Uploads during a private rollback got receipts and no weight

**Found by** an independent tester (a model), with its checker.

**Symptom.** An upload between the seal and the publication of a rollback's epoch was accepted into the next epoch, added exactly 0, and used up its client's window.

**Cause.** The ingress checked the ticket against the published catalog, in which the model was not yet discarded. The integer sum of a private task truncates a weight of a millionth.

**Fix.** A private rollback is an *exclusive* operation. The ledger fences every `Accept` while the epoch of such an operation is sealed, and afterwards
every one that was validated before its publication (see lagging-task-end.md). A client gets a 503 meanwhile, and then `ticket_expired` if its model was discarded; neither uses its budget.
An exclusive operation that arrives after a seal is deferred to the next epoch, because the open epoch may already hold updates.

**Rejected.** A larger weight would move the restored model toward the discarded one. Deferring the rollback in the leader's editor would hold back
a later discard, since outcomes are a prefix of the queue.

**Cost.** The task refuses uploads for the duration of one epoch, and a rollback can take one epoch longer. It needs ledger format 4, so an upgraded node refuses it during a rolling upgrade.

**Test.** `TestPrivateUpdateThatIsAcknowledgedAfterARollbackHasWeight`. Before the fix, 14 and 13 of its 32 uploads had weight 0.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
Since an empty private window releases nothing, the script finds no checkpoint. A copy that first uploads 400 updates showed the bug on 0.3.0, and passed
in three of five runs; in two it still found no checkpoint.
