# The snapshot of a module failed every round

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** A Flower client failed if an attribute was a dynamically quantized, frozen TorchScript or meta module, or had an expanded buffer.

**Cause.** The snapshot passed a filtered `state_dict` to `load_state_dict`, and assumed that every tensor can be read and written, and that every layer has a mode.

**Fix.** It copies parameters and persistent buffers directly, writes back only changed ones, and skips a tensor for which either raises.

**Cost.** A skipped tensor, or one that only a `state_dict` hook exports, is not restored.

**Test.** `test_module_that_cannot_be_restored_does_not_fail_round`.

**Open.** An independent tester (a model) showed that the snapshot no longer covers `get_extra_state`, or a submodule that `fit` replaces. 0.3.0 restored neither.
Expected failure: `test_round_leaves_module_state_of_one_fit`.
