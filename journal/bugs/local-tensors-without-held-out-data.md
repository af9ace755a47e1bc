# A device without held-out data stored diverged local tensors

**Found by** the developers (models), as the case that an [earlier fix](bad-round-ruins-local-tensors.md) left.

**Symptom.** Eight rounds after one with a learning rate of 10 instead of 0.1, six devices with a personal head had test losses of 3.4 to 17.

**Cause.** The check needed held-out losses.

**Fix.** A divergence raises the training loss too, so without held-out data `TorchLearner` applies the same rule to that loss. It is never sent, and selects no model.
On a real node the six losses are now 0.23 to 0.28, as without the faulty round. No tensor was discarded in 216 rounds with a correct rate.

**Cost.** Two evaluations of the training data in each round of such a device, and a third if the training raised the loss.

**Left.** A Flower client or a custom learner without an evaluation exposes no loss. A bound on the tensors' growth was not built: a local count or an unnamed running variance can grow as much,
and would then be discarded in every round. Expected failure: `test_diverged_local_tensor_is_not_stored_without_held_out_data`.

**Test.** `test_local_tensor_that_multiplies_training_loss_is_not_stored`.
