# One round with a wrong learning rate ruined the local tensors

**Found by** an independent tester (a model).

**Symptom.** `learning_rate` was 10 instead of 0.1 for one round. The test loss of devices with a personal head rose from 0.44 to 41 after the correction, and was 13 ten rounds later.

**Cause.** The round rejected its fine-tuned model, but stored that model's local tensors. All three models of each later round contained them.

**Fix.** If the fine-tuned model is worse than the served one, the round evaluates the served model with the new local tensors, which is the next round's start. It keeps the stored ones if that loss is NaN or more than doubles.
With three seeds of the tester's script, the loss was 0.39 to 0.50 after the correction, and 0.15 to 0.19 ten rounds later. The control with a shared head gives 0.34 and 0.04.

Discarding them after any increase was not built: a small held-out set could then stop their training for good.

**Cost.** One more evaluation in such a round.

**Left.** A device without held-out data still stores them, unless it [uses `TorchLearner`](local-tensors-without-held-out-data.md). Tensors that are already ruined recover only by training.

**Tests.** `test_local_tensor_that_multiplies_held_out_loss_is_not_stored`. `test_diverged_local_tensor_is_not_stored_without_held_out_data` is the expected failure.
