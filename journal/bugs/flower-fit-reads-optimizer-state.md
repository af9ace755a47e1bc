# A Flower `fit` could not read its optimizer's state

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** A `fit` that returns the averaged weights of `ASGD` raised `KeyError` in every round.

**Cause.** The [isolation](flower-optimizer-state.md) gave the optimizer its original state between steps, which for a new optimizer is empty.

**Fix.** The copy stays in `optimizer.state` until the isolated training ends. `state_dict()` has the original state of each weight that had one, since an application can save it for its next training.

**Cost.** A client that saves the `state_dict()` of an optimizer without any earlier state saves that of its first signature's training, whose gradients are zero.

**Test.** `test_isolation_does_not_fail_round[AveragingClient]`.
