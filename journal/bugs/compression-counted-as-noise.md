# A compressed result counted as noise

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** PyTorch Flower clients that round their result to 8 bits, or have an adaptive optimizer of their own, got the direction of training as their signature. One language split by amount of data.

**Cause.** Under zero gradients, any change other than weight decay and momentum counted as noise, a deterministic one included.

**Fix.** Such a change now only starts three more trainings with constant gradients, which remove the effect of the data, of shuffling and of dropout. Noise is what gives over a third of the elements
three distinct, non-monotonic values; normal noise gives about 60%. Deterministic changes repeat, kept optimizer state is monotonic, and stochastic rounding and error feedback alternate between two levels.
If zero gradients give NaN, those trainings get a nonzero constant.

**Cost.** Three more trainings for each signature of such a client. Noise that repeats, because each training sets the same seed, is no longer detected: it equals a deterministic change.

**Left.** A `fit` that raises `ArithmeticError` under zero gradients still gets the direction of training, on every device. A random change that is not meant for privacy still counts as noise.

**Tests.** `test_compression_and_own_optimizers_are_not_noise`. `test_undetected_noise_is_not_bypassed[SeededNoiseClient]` is the expected failure.

## Error feedback with an adaptive scale

An independent tester (a model) showed that sign compression with error feedback split one community 20 to 20, a regression against 0.3.0.
Its scale follows the residual, so an element had three distinct values.

**Fix.** An element counts only if it and two adjacent ones also have three levels within one training. A change whose norm shrinks by over a third in each training does not count.
Of 12 devices for each of 8 quantizers with error feedback, 89 counted as noisy before, and none does now. Five kinds of noise are still detected on 12 of 12.

**Cost.** Noise that shrinks as fast is not detected.

**Left.** Low-rank compression with error feedback counts as noise, and so does dithering, whose error is independent uniform noise.

**Test.** `test_residual_of_error_feedback_is_not_noise`, with an expected failure for low rank.
