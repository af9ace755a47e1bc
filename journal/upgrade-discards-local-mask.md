# The first round after the upgrade deleted valid local tensors

**Found by** the independent tester `devices` (a model). A device of 0.3.0 had saved a mask of `-inf` beside a trained bias. The upgraded library reset both, and the served loss went from 1.62 to 3.29.

**Cause.** [The recovery from a stored divergence](diverged-local-tensors.md) took any value beyond 1e12 for one, and reset every local tensor.

**Fix.** Only a tensor with a NaN is reset at once. Other values beyond the limit stay, and validation skips them. If the training diverges, the round is repeated with the initial values of those tensors, and the state file changes only if that succeeds.

**Cost.** Such a round checks in and trains twice. A finite value that diverged under 0.3.0, but from which training succeeds, stays as it did under 0.3.0, since nothing tells it from the application's.

**Tests.** `test_stored_mask_is_kept` and `test_stored_tensor_from_which_training_diverges_is_replaced` failed before. The tester's script keeps both tensors for `-inf` and `finfo.min`, as do its two controls.
