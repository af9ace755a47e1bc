# A failed Java round left a model of two tasks

**Found by** the independent tester `libraries` (a model), as a regression that was never released.

**Symptom.** A task was replaced, and the learner then threw before the check-in for an unrelated reason. The round restored the old parameters with the new task's frozen tensors.

**Cause.** The [recovery from a replaced task](java-keeps-replaced-task.md) took every exception for the learner's rejection of the old task.

**Fix.** The round restores the frozen tensors of the old task, unless only the new one has the sizes of the learner's model, or `loadParameters` rejects the old ones.
The `Client` keeps that reference until a round succeeds; without that, a second failed round mixed the tasks again.

**Cost.** A second call of `loadParameters` after such a rejection.

**Left.** A new `Client` has only the new task's frozen tensors, so a failure there still mixes them. Expected failure: `failureInNewClientRestoresFrozenTensorsOfReplacedTask`.

**Test.** `failureAfterTaskReplacementRestoresMatchingFrozenTensors`.
