# An InstanceNorm's hook counted evaluation calls and caused recompilations

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** A loss with a pass in evaluation mode gave a running mean of 1.488 instead of 2.249. With `fullgraph=True`, three batches of two calls exceeded the recompile limit.

**Cause.** The [hook](repeated-instance-norm.md) lowered the momentum after every call, and `torch.compile` specializes on each momentum.

**Fix.** The momentum stays 1. The hook averages the statistics in tensors, and only in training mode.

**Cost.** Of several direct calls of a layer's `forward` in one batch, which run no hook, only the last counts.

**Test.** `test_instance_norm_averages_calls_in_training_mode`.
