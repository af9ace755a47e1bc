# A read error counted as a loss

**Found by** an independent tester (a model).

**Symptom.** The only node with a marked buffer returned without free file descriptors. The next epoch removed the intact buffer.

**Cause.** The handlers behind `ConfirmLoss` answered "absent" after any read error. The reset of a centroid and the discard of a payload had the same mistake.

**Fix.** Only `segment.ErrNotFound`, which means an absent or corrupt record, counts as absence. Any other error fails the confirmation.

**Tests.** `TestLossIsNotConfirmedAfterReadError` in the packages `blob` and `payload`.

**Cost.** A permanent read error delays a discard until the operator deletes the unreadable file. An independent tester (a model) showed that stopping the node instead can cost the quorum, and that the deletion works.
