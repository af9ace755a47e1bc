# Four rare Flower clients failed every round

**Found by** an independent tester (a model), as a regression against 0.3.0.

| Client | Cause | Fix |
|---|---|---|
| Calls `backward` under `no_grad` | The recorder's scaled loss had no graph. | It scales under `enable_grad`. |
| Has a buffer that grows, or one assigned under `inference_mode` | `load_state_dict` cannot write to it. | The restoration replaces that buffer. |
| Has no evaluation, and a `set_parameters` that takes a `state_dict` | The adapter passed a list. | An exception of that method, which Flower does not define, is logged. |

**Test.** `test_isolation_does_not_fail_round`.
