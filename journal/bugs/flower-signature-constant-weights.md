# Flower: weights trained during the signature, and two smaller faults

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a local array, small and large clients of one community got two groups | Only federated weights were held constant | Every parameter and array is | `test_flower_constant_weights.py` |
| Reentrant checkpointing split a community | The block's graph exists only during the backward pass | The recorder inspects the block's outputs when it is recomputed | The same |
| A loss of 0 or less ended the round | The signature is the gradient divided by the loss | It divides by the magnitude; a loss of 0 gets the direction of training | `test_flower_negative_loss.py` |
| `fit` changed later configurations | Calls shared one dictionary | Each gets a copy | `test_flower_config_isolation.py` |

The direction of training would have served for negative losses too, but it depends on the amount of data. A loss near 0, of either sign, still gives a long signature.
