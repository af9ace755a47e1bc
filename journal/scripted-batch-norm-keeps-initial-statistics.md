# A TorchScript BatchNorm kept its initial statistics

**Found by** the independent tester `devices` (a model).

**Symptom.** `TorchLearner` deployed a scripted module with an accuracy of 0.49, against 0.97 for the eager one, and without an error.

**Cause.** Layers were recognized by their class, which a scripted layer lacks. So its statistics were frozen in the task and never estimated.

**Fix.** A scripted layer is recognized by its attributes. That alone does not suffice, because its momentum is a constant. So each batch starts from zero statistics, and the result is divided by the moving average's weight.
The tester's script now gives 0.97, as its controls do.

**Cost.** A copy of the layer's statistics for each batch. An existing task keeps them frozen, and its devices with data estimate them.

**Left.** InstanceNorm does not count its calls, so a scripted one that runs several times in a forward pass gets too large statistics.

**Test.** `test_scripted_layer_gets_statistics_of_eager_layer`, with an expected failure for that case.
