# A traced model in evaluation mode gets frozen statistics

**Found by** an independent tester (a model).

**Symptom.** After `torch.fx.symbolic_trace`, `encode_task` freezes the statistics of a `BatchNorm1d(affine=False)` in a trainable backbone.

**Status.** Open. `test_statistics_of_traced_trainable_backbone_are_averaged` is an expected failure.
