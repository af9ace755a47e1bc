# `select_model` returned trained weights with the initial running statistics

**Found by** the independent tester `libraries` (a model): `selection_ignores_frozen_statistics.py`.

| Bug, in a task that freezes the statistics of a layer that trains | Cause | Fix |
|---|---|---|
| A device without data got a loss of 41 against the initial 0.87. Release 0.4.0 has it too, and so had the rounds of Go, C, Java and Flower | Only `TorchLearner` knew that its layers train | The task and the manifest have `needs_local_statistics`, which all four libraries obey |
| A device that evaluates with `TorchLearner` kept the initial model. In 0.4.0 it took the offer, but the returned arrays lacked its statistics. `apply_device_rule` had the same bug | Both evaluated exactly the served tensors | They ask the learner that has evaluated for its statistics, and evaluate, store and return those |

**Invariant.** A device deploys a group's model of such a task only if it has a loss for exactly those tensors, or has sent a signature. A learner with a signature and no evaluation may estimate statistics when it loads a model, so it keeps the behaviour of 0.4.0.

The stored statistics name their task and model. A withdrawal, a lost body or a downgrade therefore needs no code to delete them.

A state of 0.4.0 evaluates its model once more, if the device has data. Until then it kept weights without statistics, as the independent tester `outlets` (a model) showed with `upgraded_selection_lacks_statistics.py`.
A first fix emptied its list of tried models, so a call without data replaced an evaluated model. The independent tester `upgrades` (a model) found that with `upgraded_selection_replaces_model_without_data.py`.

| Rejected | Objection |
|---|---|
| Every frozen tensor with the name of a statistic | A frozen backbone's model works without data |
| Only `acfl_shared_statistics` | It lacks those that `local_tensors` matches, and checkpoints and Flower have no metadata |
| Listing every locale as unpublished, which needs no change of a library | A device would keep the unchecked model that 0.4.0 gave it |

**Cost.** One more evaluation for each candidate with such layers. A field in the task and the manifest, and the metadata key `acfl_tracked_statistics`.

**Left.** A checkpoint with pre-trained statistics that `--frozen` names does not say whether their layers train; there only `TorchLearner`'s round knows. A round cannot tell that an incumbent of 0.4.0 was unchecked.

**Tests.** `test_published_statistics.py` (two were expected failures), the conformance scenarios `local_statistics` and `selection_local_statistics`, and `TestTaskNeedsLocalStatisticsOnlyIfItFreezesThoseOfALayerThatTrains`.
