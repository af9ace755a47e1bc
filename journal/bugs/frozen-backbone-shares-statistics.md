# A frozen backbone's running statistics became trainable

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** On a new task from `acfl.torch.encode_task`, a Java learner that exports only its weights failed every round with "start tensor backbone.1.running_mean is missing".

**Cause.** `encode_task` calls `train()` before it lists the layers whose [statistics are averaged](deployed-running-statistics.md), which hid `backbone.requires_grad_(False).eval()`.

**Fix.** The statistics of a layer that is frozen and in evaluation mode before that call stay frozen. Evaluation mode alone is not sufficient, because pre-trained models are often loaded in it.

**Cost.** The task's ID depends on the mode of a frozen normalization layer. A device without data has that layer's initial statistics, as in 0.3.0.

**Left.** Other statistics are averaged, for devices without data. A learner that omits them fails, as does a PyTorch device of 0.3.0 whose variance exceeds 1e12. `encode_task(..., local_tensors=["*running_*"])` freezes them.

**Test.** `test_frozen_backbone_in_evaluation_mode_has_frozen_statistics`.
