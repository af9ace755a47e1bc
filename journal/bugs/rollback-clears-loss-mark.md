# A rollback cleared the mark of a group with a lost checkpoint

**Found by** an independent tester (a model).

**Symptom.** A discard marked a group with a lost checkpoint while a voter was down. After a rollback to a later checkpoint,
backups still failed once the voter had returned, and the removal of the dead voter timed out.

**Cause.** The mark is `Buffer.IsLost`, although it covers all vectors of a group. A rollback replaced the buffer, and kept earlier checkpoints and retained models.
The child of a split, the successor of a private merge, and a group that a rollback restores also got models without the mark.

**Fix.** All four keep or inherit the mark.

**Test.** `TestLossMarkFollowsModelsThroughOperations`.

**Cost.** A group may inherit the mark without a lost vector. The first epoch that reaches every voter then reads its vectors once, and clears the mark.
