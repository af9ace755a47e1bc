# Signatures overflowed in float16

**Found by** an independent tester (a model).

**Symptom.** A Flower client with a `GradScaler` computed a NaN signature, and stored it. `TorchLearner`'s signature was not finite for a large float16 batch.

**Cause.** The recorder summed the overflowing passes that a scaler skips. `TorchLearner` differentiates the sum of a batch's losses, whose gradient can exceed 65,504.

**Fix.** After an overflow, both repeat the computation with the loss scaled by 2^-8, and then by 2^-16. Skipping the passes would leave a small client with none. A stored signature that is not finite is computed again.

**Cost.** Up to two more passes over the data, only after an overflow.

**Tests.** `test_float16_signatures.py`.
