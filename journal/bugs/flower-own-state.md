# Extra trainings advanced a Flower client's own state

**Found by** independent testers (models).

**Symptom.** A round advanced hand-written momentum, a tensor learning rate, a wrapped or lazily created scheduler, a stateful `lr_lambda`, `get_extra_state` and a replaced submodule by several trainings.

**Cause.** The [isolation](flower-optimizer-state.md) knew only a list of PyTorch types among the client's direct attributes.

**Failed attempt.** One traversal visited the client's containers and the application's own objects. After an extra training it restored numbers, arrays of a model tensor's size, optimizers, schedulers, replaced modules and `context.state`.
Neither type nor size separates such state from data, so it [corrupted the client's data](flower-restoration-corrupts-data.md), and was reverted.

| Option, rejected without being built | Reason |
|---|---|
| Train a deep copy | It repeats the noise of a generator, and closures still reach the original |
| Restore every attribute | A setup behind a flag runs twice, and data that arrives during the training is lost |
| Restore whatever can be restored | An example count goes back while the examples stay |

**Open.** A safe restoration needs the application to name its training state.

**Expected failures.** `test_round_leaves_own_momentum_of_one_fit`, `test_round_leaves_any_state_of_one_fit`, `test_round_leaves_learning_rate_of_one_fit`, `test_round_leaves_module_state_of_one_fit` and `test_round_leaves_context_state_of_one_training`.
