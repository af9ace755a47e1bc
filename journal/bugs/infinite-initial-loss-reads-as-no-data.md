# A loss that is not finite at the initial model disabled the device rule

**Found by** the independent tester `devices` (a model), by reading, and shown by the tester `runtimes` (a model) with `infinite_initial_loss_skips_device_rule.py`. Release 0.4.0 has it too.

**Symptom.** With such a loss, as from the logarithm of a zero probability, `select_model` replaced a good model by the first published one, unchecked, in all four libraries. So did a Java round for a NaN.

**Cause.** The initial model's loss alone decided whether the device had data.

**Fix.** A device has no data only if its stored model has no loss either, and an infinite loss is a loss. As in the device rule, the unchecked choice applies only if no loss is finite.

**Cost.** One more call of the loss function on a device without data.

**Tests.** The conformance scenario `selection_initial_loss`, and `undefinedInitialLossDoesNotDisableTheDeviceRule`.
