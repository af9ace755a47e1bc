# With frozen running statistics, Flower and delegating learners kept the initial model

**Found by** the independent tester `libraries` (a model). Both were regressions of this release's fixes, and affected every private task with BatchNorm.

| Learner | Test loss, against 0.4.0 | Cause | Fix |
|---|---|---|---|
| A Flower client | 0.889, the initial model's, against 0.086 | `train_copy` replaced the statistics of `fit` by the frozen ones | It discards only the change of an external tensor. `TorchLearner` and `GraphLearner` train no frozen weight anyway |
| One that delegates to a `TorchLearner` | 0.874 against 0.061; now 0.060 | The round stopped the inner learner's estimates, and asked only the outer one for them | The inner learner records itself when it evaluates. The round asks it for the statistics of each new model that has the same tensor names |

**Invariant.** A round still evaluates, stores, returns and loads the same tensors.

**Rejected.** Letting the inner learner estimate in each evaluation: the stored arrays would again differ from the evaluated ones. Searching the outer learner's attributes: it misses a closure or a container.

**Cost.** As in 0.4.0, the personal models of a custom learner that trains a frozen weight have its changed value. It is never uploaded.

**Remaining,** from reading the code. A learner that renames the tensors for its delegate has statistics only in its fine-tuned and local models. A deferred round that evaluates nothing does not know the delegate, and loads a model that 0.4.0 has stored without new statistics.

**Wrong guess.** A first test expected the offer of a barely trained group to beat the initial model. It does not with a plain `TorchLearner` either.

**Tests.** The three tests of learners in `test_frozen_statistics.py` failed before. Both scripts showed their bug before, and not afterwards or as controls.
