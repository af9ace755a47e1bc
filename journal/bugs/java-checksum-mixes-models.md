# A checksum selected the wrong frozen tensors after a failed Java round

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** After a task's replacement, a learner that normalizes what it loads had the old parameters with the new frozen tensors after two failed rounds.
If both tasks had equal trainable parameters, as new adapters do, a failure loaded the old frozen tensors over a deployed new model.

**Cause.** A learner exports no frozen tensors, so the [restoration](java-restores-mixed-model.md) inferred their task from a checksum of the trainable ones, which do not identify it.
Go's round owns no model, and Python's learner saves its own.

**Fix.** Every frozen tensor leaves the library through `Reference.getFrozenTensors`. `FrozenTensorLog` records the latest such read for each state directory, and the latest load for each learner.
A failed round restores the more recent of the two. The log is process-wide, so this also covers a new `Client`, another task name and the application's own `checkIn`.
The tester's 12 scenarios and 6 random histories on a real node leave no mixed model.

| Option, rejected without being built | Reason |
|---|---|
| A `Learner` method that saves the model, as in Python | It fixes no existing learner, and an application can already catch the exception |
| Keep the old frozen tensors on disk | An updated application that bundles the new base model would get the old one |

**Cost.** The process keeps the file mappings of up to 1,024 references after their `Client` is closed.

**Left.** The library cannot observe what the application loads. So the restoration can be wrong if the frozen tensors came from the application's own storage, or if the new ones were read but not loaded into this learner.
Expected failure: `failureRestoresFrozenTensorsFromStorageOfApplication`.

**Tests.** `failureRestoresFrozenTensorsOfLearnerWithInexactLoad`, `failureRestoresFrozenTensorsOfModelLoadedBetweenRounds`, `failureInOtherTaskRestoresFrozenTensorsOfLearnerOrDirectory`,
`failureInNewClientRestoresFrozenTensorsOfReplacedTask` and `failureAfterCheckInRestoresFrozenTensorsOfReplacedTask`.
