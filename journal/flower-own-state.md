# Extra trainings advanced a Flower client's own state

**Found by** the independent testers `libraries`, `clients` and `final` (models).

**Symptom.** A round advanced hand-written momentum, a tensor learning rate, a wrapped or lazily created scheduler, a stateful `lr_lambda`, `get_extra_state` and a replaced submodule by several trainings.

**Cause.** The [isolation](flower-optimizer-state.md) knew only a list of PyTorch types among the client's direct attributes.

**Fix.** One traversal visits the client's containers and the application's own objects. After an extra training, either every change is undone in place, or none is and a warning names the attribute.
Only numbers, arrays of a model tensor's shape, optimizers, schedulers and replaced modules can be undone. `context.state` is restored as a whole.

| Option, rejected without being built | Reason |
|---|---|
| Train a deep copy | It repeats the noise of a generator, and closures still reach the original |
| Restore every attribute | A setup behind a flag runs twice, and data that arrives during the training is lost |
| Restore whatever can be restored | An example count goes back while the examples stay |

**Cost.** One traversal of the client, and a copy of those arrays, for each extra training. A counter of `fit` calls counts only uploaded trainings.

**Left.** Globals, modules inside a container, other libraries' objects, and the own state of a client that adds noise. `context.state` was tested only with the fake `flwr`.

**Tests.** `test_round_leaves_own_momentum_of_one_fit` and the four after it, `test_round_leaves_learning_rate_of_one_fit`, `test_round_leaves_module_state_of_one_fit`, `test_round_leaves_context_state_of_one_training`.
`test_round_leaves_any_state_of_one_fit` has the expected failures.
