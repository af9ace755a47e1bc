# `fine_tune` failed for a model with per-channel quantization observers

**Found by** an independent tester (a model).

**Symptom.** `fine_tune` raised NumPy's broadcast `ValueError`, as in 0.3.0.

**Cause.** An observer's buffers get their shape in the first forward pass, and the line search interpolated them with the initial ones.

**Fix.** A resized tensor keeps its trained value.

**Test.** `test_resized_tensor_is_not_interpolated`.
