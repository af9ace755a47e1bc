# Lost sums for each client removed an intact buffer

**Found by** an independent tester (a model).

**Symptom.** After the loss of `slots`, `parallel` or `sketches`, a discard removed the buffered updates.

**Cause.** Those vectors limit a client's share of a release, and an estimate alone could let one client dominate an amplified row.

**Fix.** `slots` is estimated from `squares`, and the other two are dropped. `Buffer.has_estimated_slots` then caps every row at the smallest amplification, for which the release condition implies the limit.

**Tests.** `TestLostSlotSumsDropNoUpdate`, `TestEstimatedSlotSumsPermitNoAmplificationOfRow`, `TestLossOfSlotSumsIsRecordedAcrossMerge`.

**Cost.** That one release takes a smaller step. The cancellation within a row is estimated, exactly only for equal coefficients, so the limit is approximate. Lost sketches have the same effect as after an erasure.

**Rejected.** Requiring each slot to be below the allowed share of the measured sum is exact, but could block a group with few clients permanently.
