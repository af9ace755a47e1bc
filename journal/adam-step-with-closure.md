# Adam stayed biased if its step had a closure (K23)

**Found by** the developers.

**Symptom.** The mean update of Flower clients that call `optimizer.step(closure)` lowered the tokens that they have.

**Cause.** The floor of the [second moments](adam-clients.md) was set before the step, when a closure has not yet computed the gradients. Such an optimizer was therefore not prepared.

**Fix.** The hook wraps the closure, and sets the floor after it.

**Left.** Another framework's Adam has no hook, and is left alone.

**Test.** `test_mean_flower_update_raises_rare_token`.

A hand-written Adam still sends biased deltas. `test_mean_numpy_update_raises_rare_token` is the expected failure.
