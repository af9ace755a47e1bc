# Erasures and restarts stepped any number of groups in one epoch (R2.8)

**Found by** an independent design review (a model), in process.

**Symptom.** With a limit of 3 steps, 32 concurrent erasures stepped 22 to 27 groups in one epoch, and the first seal after a restart with slow blob reads 23 to 25. The disk reserve assumes the limit.

**Cause.** The ledger overrode the leader's held groups for every pending erasure. A leader that had not yet decoded the catalog held nothing.

**Invariant.** A seal of a task that is not private takes the updates of at most the groups that the scheduler chose, and the scheduler chooses at most `CountMaxSteps`.

**Fix.** The leader loads the catalog before a seal, and holds every group if that fails. In format 6 the ledger keeps the held groups, and moves an erasure whose client has a held update to the next epoch, with the client's `ErasedEpoch`.
The scheduler treats such a group as urgent, like a flushed one. `EraseClient` counts only the epochs from the one that carries its erasure out.

**Rejected.** Refusing erasures beyond the limit would lower a batch from 1,024 to 24 an epoch, and a client can upload after its erasure was admitted.

**Cost.** A batch of erasures whose clients have held updates in many groups takes several epochs. The two groups of an operator's merge still step together, which exceeds a limit of 1: one node with a model of 32 MiB or more.
A backup can now omit an update whose client's erasure is pending. The restored task then takes a resend of it for a duplicate; the property test of backups found this, and its model now states it.
Until all nodes are upgraded, erasures override the limit as before.

**Tests.** `TestConcurrentErasuresRespectStepLimit`, `TestSealBeforeCatalogLoadRespectsStepLimit`, and `TestHeldUpdateIsPublishedExactlyOnce` for both formats.
