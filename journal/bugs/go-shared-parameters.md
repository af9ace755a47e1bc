# Go's in-place training overwrote the model to deploy

**Found by** an independent tester (a model). After the steps of docs/go-client.md, `assignment.Parameters` held the trained weights.

**Cause.** Without a training URL, `TrainingParameters` was the same map.

**Fix.** It is a copy. So are the arguments of `Evaluate`, `Round.Best`, `ClientConfig` and the result of `GetTask`. Python shared `client_config` and the sketch's `buckets` and `weights`, which are now copies too. Java shared nothing mutable.

**Cost.** Go copies the parameters once more for a check-in, once for each evaluation, and twice more in `RunRound`. `ShareModels` saves all but one of these copies.

**Tests.** The conformance scenario `served_model_isolation`, `TestRoundSharesNoMemoryWithApplication`, `test_each_call_of_learner_owns_its_config` and `test_caller_owns_sketch_and_local_tensors`.
