# `prepare_optimizer` broke less common uses of Adam

**Found by** independent testers (models).

| Use | Symptom | Cause | Fix |
|---|---|---|---|
| Fused, with a `GradScaler` | No learning | The floor came from scaled gradients | It divides by `grad_scale`, and ignores an overflow |
| Compiled, or `capturable` | NaN | A step at learning rate 0 created the state, and this form divides by the rate | The state is created directly, and the hooks are not compiled |
| `weight_decay` | 20 times the learning rate | The floor omitted the decay term | It includes it |
| Restored state | 7 times the step limit | The state had no bias correction, and no longer had the floor | A prepared state is recognized, and the signature saves none |

**Cost.** A subclass that computes its own step can have a state of its own, so it is no longer prepared; [one that calls its base is](adam-subclass-is-not-prepared.md). `capturable` was tested on the CPU, with PyTorch's device check disabled; CUDA was not run.

**Tests.** `test_flower_optimizer_variants.py` and `test_torch_adam.py`.
