# A frozen backbone in evaluation mode is trained with batch statistics

**Found by** an independent tester (a model).

**Symptom.** A device without data has loss 1.055 instead of at most 0.007, as in 0.3.0.

**Cause.** `encode_task` freezes the statistics of such a backbone, but `TorchLearner` calls `train()`.

**Status.** Open. Averaging these statistics would undo the fix for backbones that stay in evaluation mode. docs/python.md advises an override of `train`.

**Test.** `test_device_without_data_gets_statistics_of_backbone_in_evaluation_mode`, an expected failure.
