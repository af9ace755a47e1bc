# `fine_tune` reverted a Flower client's personal layers

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** With a head that is not among the arrays, the client's model had the loss 1.182, and `fine_tune` reported 0.715.

**Cause.** The [isolation](flower-optimizer-state.md) restored the client's modules after passes whose result is deployed.

**Fix.** `fine_tune` isolates only optimizers and schedulers. Both losses are now 0.715.

**Left.** As in 0.3.0, such a head also keeps the training of a last pass that is rejected, so the model can be worse than its start (C19).
`Learner` has no call that reports a rejection, and a fraction of a pass cannot be applied to such a head. `test_rejected_pass_of_fine_tuning_leaves_personal_head` is an expected failure.

**Test.** `test_round_leaves_state_of_one_fit`.
