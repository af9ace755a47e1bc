# Noise before an SVD with error feedback was not detected

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** A Flower client that clips, adds Gaussian noise and compresses to rank 1 sent its noiseless signature in 48 of 60 rounds.

**Cause.** [Orthogonal changes did not count as noise](low-rank-compression-counted-as-noise.md). The inner product of successive SVD parts is of second order in the ratio of noise to residual, and the residual accumulates the noise.

**Fix.** That rule is reverted.

**Cost.** Low-rank compression with error feedback counts as noise again, which discloses nothing.

**Test.** `test_noise_before_svd_with_error_feedback_is_detected`.
