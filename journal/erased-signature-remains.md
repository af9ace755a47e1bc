# An erased client's signature and losses remained

Found by the independent testers `access` and `known` (models): N4.6 and K43.

- **How it showed.** After `acfl client erase`, a backup held the signature bit for bit: as the centroid of a pinned, private or released group, of a spare, or in a fold's checkpoint. The exact losses stayed in the group's statistics and history.
- **Cause.** The erasure guessed from the aggregator's recent updates whether a centroid was one client's, and looked only at live groups.
- **Fix.** Each centroid and mean loss records the client that may hold most of its weight, with a lower bound of that share (`MainClient`). An erasure resets those with a share of 0.9, in live seeds and in checkpoints. The two copies that it cannot reach, a coverage and the ledger's history, are not made from such a value.
- **Tests.** `TestErasureRemovesSignatureAndLossesAfterRandomHistories` searches the bytes of a backup after each erasure. Also `TestErasureRemovesSignatureOfOnlyClient`, `TestErasureRemovesLossesOfOnlyClient` and `TestCoverageDoesNotCopyTheSignatureOfOneClient`. The four scripts no longer show it.
- **Cost.** About 80 bytes for each seed. A group of one client has no coverage and no loss history.
- **What remains.** Data of 0.3.0 has no record. A centroid of one signature of an unknown client is reset by any erasure, but one of repeated signatures in a checkpoint stays until it is displaced, as do the history's samples. The share also counts a payload that an operator discarded.
  `TestErasureRemovesRepeatedSignatureFromLegacyCheckpoint` is an expected failure. It removes the record from a new checkpoint, and reads no file of 0.3.0.
