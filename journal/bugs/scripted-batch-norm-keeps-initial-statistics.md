# A TorchScript BatchNorm kept its initial statistics

**Found by** an independent tester (a model).

**Symptom.** `TorchLearner` deployed a scripted module with an accuracy of 0.49, against 0.97 for the eager one, and without an error.

**Cause.** Layers were recognized by their class, which a scripted layer lacks. So its statistics were frozen in the task and never estimated.

**Fix.** A scripted layer is recognized by its attributes. That alone does not suffice, because its momentum is a constant. So each batch starts from zero statistics, and the result is divided by the moving average's weight.
The tester's script now gives 0.97, as its controls do.

**Cost.** A copy of the layer's statistics for each batch. An existing task keeps them frozen, and its devices with data estimate them.

An InstanceNorm that runs several times in a forward pass has [its own fix](repeated-instance-norm.md).

**Test.** `test_scripted_layer_gets_statistics_of_eager_layer`.
