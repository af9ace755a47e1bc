# A lost buffer or centroid stalls its task

**Found by** a list of the errors between seal and publication (epoch-errors-repeat-forever.md).

**Symptom.** If no node can read a group's buffer, the next epoch with an update of that group never ends, and a discard does not help. Without a centroid no node decodes the catalog.

**Cause.** Even a deferred step reads the buffer, and a discard covered only lost payloads and non-finite sums.

**Fix.** A discard drops the stalled epoch's updates of such a group, once every reachable voter, and at least a majority, has answered without the blob. It only marks the buffer as lost,
so a copy that returns is valid. The cost is one more peer method, which a node of 0.3.0 does not answer.

An independent tester (a model) showed on processes that this is not enough without a checkpoint to roll back to: each further update stalled the task again, and a private task's next window could not end.
So the first later epoch in which every voter answers without a marked blob removes the buffer, with a `discard` event that counts its updates. That epoch commits its own updates to an empty buffer
and releases nothing, because its plan counted the lost clients. A private group loses only the window whose sum is lost. The cost is the field `Buffer.is_lost`, and a ledger rule of format 4: a `discard` event of a group may remove updates.
While a voter is down, each update of the group still needs a discard. A lost sum of a closed window stalls no epoch, so a deferred release of a window raises its own alarm (`TestLostSumOfClosedWindowRaisesAlarmUntilDiscard`).

**Rejected alternatives.**

- Replacing the buffer with zeros under a discard. The epoch's coefficients and slots were planned with the lost contributions, so the release could expose a single client. A failed read also does not show
  that the blob is lost, so a discard during a network fault could destroy an intact buffer.
- Skipping the buffer while a rollback of the group is pending. The leader can still reject that rollback, after the owner's step.

**Tests.** `TestDiscardEndsStallOfLostBuffer`, `TestRollbackWithDiscardReplacesLostBuffer`, `TestLossIsNotConfirmedForBlobOfUnreachableNodes`,
`TestLostBufferWithoutCheckpointStallsOnlyOneEpoch`, `TestLostBufferIsKeptUntilEveryVoterAnswers`, `TestPrivateWindowsEndAfterDiscardOfLostSum`.

**A lost centroid.** An operation needed the decoded catalog, and so did its epoch. Now an operation is queued from the ledger alone. While a discard or that group's retirement is pending, and every voter answers without the blob,
a node decodes the seed with the random centroid of a new seed, and the epoch stores that. A tester found that no event showed this, so each reset of a group now has one. No update is dropped.
The tests are `TestRetirementEndsStallOfLostCentroid` and `TestDiscardResetsLostCentroidOnceEveryVoterAnswers`.

discard-replaces-any-lost-vector.md describes the design that replaced this one.
