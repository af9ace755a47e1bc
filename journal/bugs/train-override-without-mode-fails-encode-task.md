# `encode_task` refused a `train` method without a mode parameter

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** `TypeError` for a module that defines `train(self)`.

**Cause.** `encode_task` called `train(True)`.

**Fix.** It calls `train()`, as before.

**Test.** `test_encode_task_accepts_train_method_without_mode_parameter`.
