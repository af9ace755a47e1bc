# TorchLearner gave a zero signature under a reentrant checkpoint

**Found by** an independent tester (a model).

**Symptom.** With an adapter inside `checkpoint(block, x)`, the signature was 0. Two communities with opposite labels shared a group, and accuracy was 0.50. A trainable layer before the checkpoint gave a `RuntimeError` instead.

**Cause.** A reentrant checkpoint builds its graph only during `backward`, so `autograd.grad` reports its parameters as unused. The signature scales of `encode_task` came from the same function.

**Fix.** If the graph has such a checkpoint, the gradient comes from `backward`, and the module's `grad` values are restored. The tester's script now gives two groups and 0.95, as its control does.

**Cost.** One traversal of the graph for each batch. With such a checkpoint, hooks of gradient accumulation run during the signature.

**Left.** An existing task keeps its scales.

**Test.** `test_reentrant_checkpoint_does_not_change_signature`.
