# `encode_task` refused a module of `torch.export`

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** `acfl.torch.encode_task(torch.export.export(...).module())` raised `NotImplementedError`.

**Cause.** `encode_task` calls `train()` to unmerge adapters, and an exported module has a fixed mode.

**Fix.** Setting and restoring the mode ignore that exception.

**Test.** `test_exported_module_has_task_of_eager_module`.
