# Low-rank compression with error feedback counted as noise

**Found by** independent testers (models), as a regression against 0.3.0. The [first attempt](flower-noise-detection-by-repetition.md), which was reverted, names them.

**Symptom.** From its second signature on, a Flower client with PowerSGD or a truncated SVD sent the direction of training, which can split its community.

**Cause.** Under zero gradients, each training returns the next components of the residual. They are dense and differ in every element, as noise does.

**Failed attempt, reverted.** Those components are mutually orthogonal up to rounding, whereas the inner product of two noise vectors is normally distributed. Changes do not count if all three inner products are within 0.003 standard deviations of 0,
for one tensor or for their concatenation. The rule only reads the trainings' results.

| Clients, 20 of each kind, third signature on a real node | Count as noisy, before | After |
|---|---|---|
| 11 kinds of SVD and PowerSGD: ranks 1 to 4, warm start, float16 deltas, SGD or AdamW | 220 | 0 |
| 6 kinds with noise before the compression, after it, or only in the biases | 120 | 120 |

**Failed attempt.** A bound of 0.01 missed weak noise after the compression on 2 of 20 devices. The measured scores were at most 0.0013 without noise, and at least 0.008 with it.

**Why it was reverted.** The rule [missed privacy noise before an SVD](noise-before-svd-not-detected.md). The bug is open, and `adds_noise=False` avoids it.

**Test.** The low-rank case of `test_residual_of_error_feedback_is_not_noise` is an expected failure.
