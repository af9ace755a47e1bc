# A large running variance failed every round

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** BatchNorm on inputs with a deviation above 1e6, or above 256 in float16, raised `training diverged`, also with the statistics in `local_tensors`.

**Cause.** [Uploaded statistics](deployed-running-statistics.md) and [local tensors](diverged-local-tensors.md) got the limit of 1e12, but a statistic has the scale of the data.

**Fix.** `TorchLearner` estimates the statistics whenever it loads a model, so its round uploads no change for an element beyond the limit. A local `running_mean` or `running_var` is refused only for a NaN.

**Cost.** The group does not learn such an element, so a device without data has its earlier value.

**Tests.** `test_variance_beyond_upload_limit_does_not_fail_round` and `test_large_change_of_local_statistic_is_stored`.
