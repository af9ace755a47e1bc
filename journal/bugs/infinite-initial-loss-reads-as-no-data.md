# A loss that is not finite at the initial model disabled the device rule

**Found by** the independent tester `devices` (a model), by reading, and shown by the tester `runtimes` (a model) with `infinite_initial_loss_skips_device_rule.py`. Release 0.4.0 has it too.

**Symptom.** With such a loss, as from the logarithm of a zero probability, `select_model` replaced a good model by the first published one, unchecked, in all four libraries. So did a Java round for a NaN.

**Cause.** The initial model's loss alone decided whether the device had data.

**Fix.** A device has no data only if its stored model has no finite loss either. One without a stored model takes the first candidate, which cannot be worse than the initial model, and compares all in its next call.

**Failed attempt.** At first an infinite loss counted as data. A device on which every loss was infinite then downloaded all candidates in each call, as the independent tester `exports` (a model) showed with `infinite_losses_repeat_downloads.py`. That distinction is removed.

**Cost.** One more call of the loss function on a device without data.

**Tests.** The conformance scenario `selection_initial_loss`, and `undefinedInitialLossDoesNotDisableTheDeviceRule`.

**Still open.** If the first candidate's loss is infinite too, the device never compares the others, as the independent tester `bursts` (a model) showed (`test_only_candidate_with_a_finite_loss_is_selected`, an expected failure). A fix must remember the candidates whose loss was infinite.
