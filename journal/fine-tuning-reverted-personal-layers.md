# `fine_tune` reverted a Flower client's personal layers

**Found by** the independent tester `check-clients` (a model), as a regression against 0.3.0.

**Symptom.** With a head that is not among the arrays, the client's model had the loss 1.182, and `fine_tune` reported 0.715.

**Cause.** The [isolation](flower-optimizer-state.md) restored the client's modules after passes whose result is deployed.

**Fix.** `fine_tune` isolates only optimizers and schedulers. Both losses are now 0.715.

**Left.** As in 0.3.0, such a head also keeps the training of a last pass that is rejected.

**Test.** `test_round_leaves_state_of_one_fit`.
