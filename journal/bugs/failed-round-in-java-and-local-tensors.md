# A failed round changed Java's model and Python's local tensors

**Found by** an independent tester (a model) for PyTorch; these are the cases that [its fix](round-keeps-deployed-model.md) left.

**Cause.** Java's round loads several models into the learner, and restored none. Python stored the local tensors before `load_model`, which can fail.

**Fix.** Java exports the model before its first load, and loads it again after any exception. Python restores the stored local tensors if `load_model` fails. That call stays last, because a plain learner cannot undo it. Go's round owns no model of the application, and now passes only copies.

The version floor and the caches do advance in a failed round: a model was received.

**Cost.** One more copy of the trainable parameters on Java's heap.

**Left.** Java's learner cannot export frozen tensors, so it gets those of the task that was cached when the round began. They differ from its own only after an earlier failed round has switched to a replaced task.

**Tests.** `ClientTest.failureAtAnyStepRestoresModel` and `test_failed_round_keeps_model_and_local_tensors`.
