# Python and Java looked for masks in the served model

**Found by** the independent tester `finals` (a model), by reading. It is a gap in [the fix of quantized uploads](decayed-mask-stops-its-neighbors.md).

**Cause.** The cluster and Go define a mask by its initial value. Under 0.4.0, weight decay can have moved one above -1,000, where it now stays. Its delta then set the scale of an `i8` vector for good.

**Fix.** Both read the initial model.

**Failed attempt.** Python's `upload` first fetched the reference if it lacked it. That put a request before the write of the outbox, and eight tests failed. It now uses the reference only if that is in memory, as in every round and after every signature, and otherwise the served model.

**Test.** The conformance scenario `decayed_mask`.
