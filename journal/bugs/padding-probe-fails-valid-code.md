# The detection of padding failed valid PyTorch code

**Found by** an independent tester (a model).

**Symptom.** With padding, a loss function with `batch.pop("labels")` raised `KeyError`, and a tied `Embedding(max_norm=...)` failed the backward pass.

**Cause.** The detection calls the loss function again, between the forward and the backward pass. It got the modified batch, and `max_norm` wrote to a weight that autograd had saved.

**Fix.** The second call gets a shallow copy of a built-in container or `UserDict`, taken before the first, and runs without the layers' `max_norm`. The tester's script now completes both cases, with and without padding.

**Cost.** One shallow copy for each such batch.

**Test.** `test_detection_of_padding_permits_in_place_operations`.
