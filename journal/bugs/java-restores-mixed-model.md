# A failed Java round left a model of two tasks

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** A task was replaced, and the learner then threw before the check-in for an unrelated reason. The round restored the old parameters with the new task's frozen tensors.

**Cause.** The [recovery from a replaced task](java-keeps-replaced-task.md) took every exception for the learner's rejection of the old task.

**Fix.** The round restores the frozen tensors of the old task, unless only the new one has the sizes of the learner's model, or `loadParameters` rejects the old ones.
The `Client` keeps that reference until a round succeeds; without that, a second failed round mixed the tasks again.

**Cost.** A second call of `loadParameters` after such a rejection.

**Left.** A new `Client` has only the new task's frozen tensors, so a failure there still mixed them: `failureInNewClientRestoresFrozenTensorsOfReplacedTask`.
An independent tester (a model) showed that one failed round suffices, in a `Client` for another task name or after the application's own `checkIn` has replaced the stored task: `failureAfterCheckInRestoresFrozenTensorsOfReplacedTask`.

**Test.** `failureAfterTaskReplacementRestoresMatchingFrozenTensors`.

**Regression.** A tester found that the kept reference was also used after the application had loaded the new task's model, which left new parameters with old frozen tensors.
It is now used only if the learner's export has the checksum of the restored parameters. So a model that the application changes between two failed rounds counts as one of the stored task.
Test: `failureRestoresFrozenTensorsOfModelLoadedBetweenRounds`.

The kept reference and the checksum have since been [replaced](java-checksum-mixes-models.md), which also fixed both cases that were left.
