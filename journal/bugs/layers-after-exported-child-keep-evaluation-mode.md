# `encode_task` leaves the layers after an exported child in evaluation mode

**Found by** an independent tester (a model).

**Symptom.** A later adapter is stored merged, and the statistics of a later BatchNorm are not averaged, as in 0.3.0.

**Cause.** The child's `NotImplementedError` ends the loop in the parent's `train`.

**Status.** Open. Recursing into the children after the exception has not been tried.

**Test.** `test_statistics_after_exported_child_are_averaged`, an expected failure.
