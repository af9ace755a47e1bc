# A failed Java round mixes models after a switch between tasks

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** One learner serves two tasks, and the application switches back by loading maps that it kept. A failed round then restores the other task's frozen tensors.

**Cause.** [`FrozenTensorLog`](java-checksum-mixes-models.md) cannot observe the application's own `loadParameters`.

**Open.** Preferring the directory's entry would mix the models of a learner that was not switched back. An export of frozen tensors needs a new `Learner` method.
The log is kept: its predecessor mixed models without any load by the application, whereas calling `getFrozenTensors` for the switch avoids this bug.

**Test.** `failureAfterTaskSwitchRestoresFrozenTensorsThatApplicationKept` is an expected failure.
