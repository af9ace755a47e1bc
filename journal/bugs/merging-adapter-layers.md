# A layer that merges in `eval()` ruined the served model

**Found by** an independent tester (a model).

**Symptom.** With a LoRA layer that adds its adapter to the frozen weight in `eval()`, the served loss rose from 2.34 to above 8.

**Cause.** `TorchLearner` loaded unmerged weights into a layer whose flag said merged. The signature called `eval()`, after which the adapter has no gradient.

**Fix.** Tensors are imported and exported in training mode. For a signature, a module with both frozen and trainable parameters gets only its `training` flag cleared.
Comparing weights around `eval()` cannot find such a layer, because a new adapter is zero.

**Cost.** During a signature, an overridden `train` method of such a module is not called.

**Tests.** `test_torch_merging_layer.py`.

Revised for [modules that merge nothing](skipped-train-override.md).
