# An erased client's signature and losses remained

Found by independent testers (models): K43.

- **How it showed.** After `acfl client erase`, a backup held the signature bit for bit: as the centroid of a pinned, private or released group, of a spare, or in a fold's checkpoint. The exact losses stayed in the group's statistics and history.
- **Cause.** The erasure guessed from the aggregator's recent updates whether a centroid was one client's, and looked only at live groups.
- **Fix.** Each centroid and mean loss records the client that may hold most of its weight, with a lower bound of that share (`MainClient`). An erasure resets those with a share of 0.9, in live seeds and in checkpoints. The two copies that it cannot reach, a coverage and the ledger's history, are not made from such a value.
- **Tests.** `TestErasureRemovesSignatureAndLossesAfterRandomHistories` searches the bytes of a backup after each erasure. Also `TestErasureRemovesSignatureOfOnlyClient`, `TestErasureRemovesLossesOfOnlyClient` and `TestCoverageDoesNotCopyTheSignatureOfOneClient`. The four scripts no longer show it.
- **Cost.** About 80 bytes for each seed. A group of one client has no coverage and no loss history.
- **Checkpoints of 0.3.0** have no such record, and kept a signature that its client had sent repeatedly. Any erasure now resets their centroid if it has one signature, or its group had neither a release nor a confirmation by the reviewer. With `min_release_clients` 1, a release does not count (`TestErasureRemovesSignatureFromLegacyCheckpointOfOneClientRelease`).
  A rollback then restores that group at a random centroid. `TestErasureRemovesRepeatedSignatureFromLegacyCheckpoint` and `TestErasureKeepsLegacyCheckpointOfReleasedGroup` remove the record from a new checkpoint, and read no file of 0.3.0.
- **What remains.** The history's samples of 0.3.0 stay until they are overwritten, since they name no client: `TestErasureRemovesLossOfOnlyClientFromLegacyHistory` is an expected failure. The share also counts a payload that an operator discarded.
