# A local tensor that starts at infinity failed every round

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** A quantization observer's `min_val` and `max_val` in `local_tensors` raised `training diverged`.

**Cause.** The [check](diverged-local-tensors.md) limited the difference from the initial value, which is infinite.

**Fix.** An element whose initial value is not finite may take any finite value. Integer tensors, such as counters, are not limited either.

**Test.** `test_large_change_of_local_statistic_is_stored`.
