# A Python round changed frozen and external tensors

**Found by** the independent tester `clients` (a model): R4.7.

**Symptom.** With `--frozen` and a module that has `requires_grad`, the delta was 7% off and the deployed tensor had changed. With `external_tensors=["*"]` and BatchNorm or a merging adapter, every round with a new `Cluster` after the first failed.

**Cause.** The learners did not know which tensors the task freezes. The round wrote buffers that the pattern had made external, and unmerging an adapter does not restore the bytes of its base.

**Fix.** The round gives the learner the constant names. `TorchLearner` drops their gradients before each step, and `GraphLearner` skips them. Any learner's change of an external tensor is discarded. At first that held for every frozen tensor, which [lost running statistics](learner-loses-frozen-statistics.md). `encode_task` makes no derived buffer external, and a round estimates no external one. For each module, the library keeps the originals of those external tensors that differ after a round.

**Rejected.** Clearing `requires_grad` breaks `DistributedDataParallel`. Refusing another learner's change would fail every Flower client with BatchNorm, whose counter is frozen, and every 16-bit model; such a client's delta is still that of its own optimizer.

**Cost.** One comparison of the external tensors in each round, and a copy of each merged weight for the life of the module.

**Tests.** `test_tensor_that_the_task_freezes_is_not_trained` and `test_rounds_leave_the_external_tensors_usable`.
