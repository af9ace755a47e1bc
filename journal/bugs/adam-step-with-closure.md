# Adam stayed biased if its step had a closure (K23)

**Found by** the developers.

**Symptom.** The mean update of Flower clients that call `optimizer.step(closure)` lowered the tokens that they have.

**Cause.** The floor of the [second moments](../adam-clients.md) was set before the step, when a closure has not yet computed the gradients. Such an optimizer was therefore not prepared.

**Fix.** The hook wraps the closure, and sets the floor after it.

**Left.** Another framework's Adam has no hook, and is left alone.

**Test.** `test_mean_flower_update_raises_rare_token`.

A hand-written Adam still sends biased deltas. `test_mean_numpy_update_raises_rare_token` is the expected failure.

**Failed attempt for other frameworks.** A prototype subtracted each tensor's mean from the delta. That passes the test, but a softmax ignores the shift, and other models are ruined.
The cells are the losses of 100 Zipf-distributed tokens after 300 rounds of 10 NumPy clients with three steps each.

| Output | SGD | Adam | Adam, centered | SGD, centered |
|---|---|---|---|---|
| Softmax | 3.68 | 4.80 | 4.80 | 3.68 |
| Sigmoids | 4.65 | 7.80 | 69 | 69 |

No other function of the delta can succeed: Adam's first step is the gradient's sign, so two fleets with opposite mean gradients can return equal deltas.
