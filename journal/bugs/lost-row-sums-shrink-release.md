# After the loss of its row sums, a buffer's release can nearly vanish

**Found by** an independent tester (a model), on three nodes, from [the same effect in a migration](migrated-buffer-amplifies-rows.md).

**Symptom.** Every copy of a buffer's row sums was lost and discarded. With ordinary deltas, 10 of 21 groups released at most half of the control's step, and the worst 3%. The next release does not make up for it. 0.3.0 rejects that discard, and stays stalled.

**Cause.** Without the row sums, nothing shows which client owns a row, so every row gets the smallest amplification. That includes the cancellation within one row.

**Attempt.** Without the cap the test's assertion holds, but one client can then supply 99% of the change, as in the migration. A fix needs a cap that ignores cancellation; none was tried.

**Test.** `TestCancelledRowDoesNotShrinkReleaseAfterLossOfSlotSums` is an expected failure.
