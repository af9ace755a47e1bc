# The first discard after an upgrade left a lost buffer

**Found by** an independent tester (a model).

**Symptom.** A second epoch stalled, and its discard dropped the group's next updates.

**Cause.** The ledger accepted a removal only once format 4 was stored, so the first epoch marked no buffer.

**Fix.** The rule depends on the format of the `Publish` command, which no replica of 0.3.0 applies.

**Test.** `TestLostBufferStallsOnlyOneEpochAfterUpgrade`.
