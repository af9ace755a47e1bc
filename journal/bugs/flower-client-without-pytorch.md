# Flower clients without PyTorch, training data or an evaluation (K22, K38, K55)

**Found by** independent testers (models), and the developers. The tests are in `test_flower_fallback_signatures.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A failed first round left a probe model in a client without a PyTorch module | The learner knew no earlier model | It calls `get_parameters` before the round, which costs one copy of the model |
| A client without an evaluation ended on its own trained model | Only `evaluate` loaded a model | The learner calls `set_parameters`, if the client has it |
| A client with only evaluation data raised `ValueError` | The round uploaded 0 examples | It skips the upload |
| A loop with `torch.autograd.backward` got finite differences (part of K22) | The recorder saw only `Tensor.backward` | It sees both (`test_autograd_backward_keeps_signature`) |

An evaluation that raises on empty held-out data is no regression. In 0.3.0 it ended the round too, after the check-in and before the upload.

## Open

Without PyTorch, only the result of `fit` depends on the training data, and it also depends on the number of steps. Two more uses of it were tried with `compare_flower_signatures.py`
([method](../flower-signature.md), one seed). The size effect is 0.40 for its unit direction and 0.03 for finite differences.

- **K22.** The direction of `fit`, times the held-out slope along it, has a size effect of 0.37, so it would exchange merged communities for K38. Expected failure: `test_signature_follows_training_data`.
- **K38.** The change divided by the square root of the example count has 0.49. Expected failure: `test_signature_without_evaluation_does_not_depend_on_amount_of_data`.
- Two estimates of the total step size failed too. The change divided by the held-out loss's linear change along it has 0.43.
  Divided by the contraction of a random offset in a second training, it has 0.86.
- **K55** cannot be fixed in a client. The signatures of 0.2.0 and 0.3.0 are both released and differ, so a new one can equal only one of them. It equals that of 0.3.0.
