# A lost buffer or centroid stalls its task (open)

**Found by** a list of the errors between seal and publication (epoch-errors-repeat-forever.md).

**Symptom.** If no node can read a group's buffer, the next epoch with an update of that group never ends, and a discard does not help. Without a centroid no node decodes the catalog.

**Why it stays.** Such a blob survives any minority of the disks, so this takes damage to a majority, for which the remedy is a restore. I considered two ways to end the stall, and built neither:

- Replacing the buffer with zeros under a discard. The epoch's coefficients and slots were planned with the lost contributions, so the release could expose a single client. A failed read also does not show
  that the blob is lost, so a discard during a network fault could destroy an intact buffer.
- Skipping the buffer while a rollback of the group is pending. The leader can still reject that rollback, after the owner's step.

**Test.** `TestDiscardEndsStallOfLostBuffer` is an expected failure.
