# A lost buffer or centroid stalls its task (partly fixed)

**Found by** a list of the errors between seal and publication (epoch-errors-repeat-forever.md).

**Symptom.** If no node can read a group's buffer, the next epoch with an update of that group never ends, and a discard does not help. Without a centroid no node decodes the catalog.

**Cause.** Even a deferred step reads the buffer, and a discard covered only lost payloads and non-finite sums.

**Fix.** A discard drops the stalled epoch's updates of such a group, once every reachable voter, and at least a majority, has answered without the blob. The buffer's record does not change,
so a copy that returns is valid. Each further epoch with an update of the group stalls, until a rollback replaces the buffer. The cost is one more peer method, which a node of 0.3.0 does not answer.

**Rejected alternatives.**

- Replacing the buffer with zeros under a discard. The epoch's coefficients and slots were planned with the lost contributions, so the release could expose a single client. A failed read also does not show
  that the blob is lost, so a discard during a network fault could destroy an intact buffer.
- Skipping the buffer while a rollback of the group is pending. The leader can still reject that rollback, after the owner's step.

**Tests.** `TestDiscardEndsStallOfLostBuffer`, `TestRollbackWithDiscardReplacesLostBuffer`, `TestLossIsNotConfirmedForBlobOfUnreachableNodes`.

**Open.** These still need a restore, and each takes damage to a majority of the disks. The independent tester `recovery` (a model) showed the first two on processes.

| Loss | Symptom | Expected failure |
|---|---|---|
| The buffer of a group without a checkpoint | A rollback and a retirement are rejected, and each further update stalls the task again | `TestLostBufferWithoutCheckpointStallsOnlyOneEpoch` |
| The sum of a private window, also without a checkpoint | After the discard the sum is never released, so the next window cannot end. No node raises an alarm, and the restarted ones stay `repairing` | `TestPrivateWindowsEndAfterDiscardOfLostSum` |
| A centroid | No restarted node decodes the catalog, so a discard and a retirement both fail | `TestRetirementEndsStallOfLostCentroid` |

The first two remain because `discardUpdates` keeps the reference to the lost blob. The tester proposed a rollback to the initial model, which has not been tried.
