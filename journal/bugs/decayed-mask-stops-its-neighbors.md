# Under weight decay a mask stopped its neighbors from learning

**Found by** the independent tester `remnants` (a model), in 3 of 3 runs, and in 0.4.0 too.

**Symptom.** A bias has masks of -1e4, and each round decays it by 0.001, all in `f32`. After 30 rounds the 15 neighbors of each mask had an excess loss of 0.80 to 0.83, of an initial 1. Without loss reports the other values oscillated.

**Cause.** The mask's delta of 10 set the moment of its row, the mean of all moments and the norm of each update. Its value set the scales of the trust region.

**Fix.** A mask is a constant: an upload's delta is zero there, and no scale includes it. Both losses are now 0.005, as with masks of -20.

**Rejected.** Giving a mask a row of its own changes the stored moments. Omitting it only from the moments leaves it the largest part of its row's step, which the trust region then scales down.
Treating every outlier as a constant would freeze ordinary values, such as a prior of -4.6 among zeros. So a mask must also be at most -1,000.

**Costs.** A value of that kind that should train does not. Only a tensor with masks takes a slower path in an upload, without the packed kernel.

**Quantized uploads.** The independent tester `swaps` (a model) showed that the mask's delta still set the scale of an `i8` vector, which stopped at an excess loss of 0.7 against 0.18 (`decayed_mask_zeroes_i8_upload.py`).
The libraries now send such a tensor in `F32`, which costs bytes only while a mask changes. Zeroing the delta instead would need the cluster's exact rule in each library, and any difference would freeze a value. The conformance scenario `masked_tensor` failed before in all four.

**Test.** `TestDecayedMaskHasNoEffectOnAStep`.
