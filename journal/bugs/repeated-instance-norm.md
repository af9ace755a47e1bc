# An InstanceNorm that ran twice in a pass got wrong statistics

**Found by** the developers (models).

**Symptom.** A scripted layer's statistics were too large. An eager layer overweighted later batches: with sorted data its mean was 12,699 instead of 8,454.

**Cause.** InstanceNorm does not count its calls, so both estimates assumed one call for each batch.

**Fix.** Each call writes `running_mean` once, so that tensor's version counter gives a scripted layer's call count. An eager layer gets a forward hook that [averages its calls](instance-norm-hook-changes-momentum.md), also under `torch.compile`.

**Cost.** It relies on the private attribute `Tensor._version`. A scripted layer weights the calls within one batch by its constant momentum, as a scripted BatchNorm does.

**Tests.** `test_scripted_layer_gets_statistics_of_eager_layer` and `test_each_call_of_instance_norm_has_equal_weight`.
