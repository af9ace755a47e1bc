# The first round after the upgrade deleted valid local tensors

**Found by** an independent tester (a model). A device of 0.3.0 had saved a mask of `-inf` beside a trained bias. The upgraded library reset both, and the served loss went from 1.62 to 3.29.

**Cause.** [The recovery from a stored divergence](diverged-local-tensors.md) took any value beyond 1e12 for one, and reset every local tensor.

**Fix.** Only a tensor with a NaN is reset. Other stored values beyond the limit stay, and validation skips them.

**Undone attempt.** After a diverged training, the round was repeated without such tensors, and replaced them if it succeeded. An independent tester (a model) showed that one unrelated overflow then deleted a mask.
It also showed that real divergences of 0.3.0 stay below 2e6, so the rule missed them: 11 of 24 devices failed every round, against 10 under 0.3.0.

**Open.** A tensor that diverged under 0.3.0 without a NaN can fail every round, until the application saves another. Nothing tells it from a value that the application chose, and deleting that is worse. `test_device_recovers_from_stored_tensor_that_makes_training_diverge` is the expected failure.

**Tests.** `test_stored_mask_is_kept` failed before, and `test_stored_mask_is_kept_after_one_diverged_training` with the attempt. The tester's script keeps both tensors for `-inf` and `finfo.min`, as do its two controls.
