# A group that is too small to release moved against its own updates

**Found by** seed 57 of `TestRandomHistoriesKeepEveryGuarantee`: the loss of an honest group of three clients rose from 0.046 to 0.067.

**Cause.** The share of the move toward the other groups' prediction is the projection of the clients' step on it. The row limit clips each row of that step by another factor.
At a step size of 12 that reversed the sign: the delta's product with the move was -1.09, and the share was 0.67.

**Fix.** The share is also at most the projection without the row limit.

**Wrong guess.** The journal blamed noisy evidence. So the share was first multiplied by the update's mass or its square root, or limited to the mass. Each passed the seed, and failed four tests in which such a group must learn. Half the share failed one.

**Elsewhere.** An ordinary release uses the same projection, but `limitPriorMovement` bounds it again by the step that is taken. It was left unchanged.

**Test.** `TestPredictionDoesNotRaiseTheLossOfATinyGroup`, formerly an expected failure.
