# A Python round returned and stored other tensors than it had evaluated

**Found by** the independent tester `clients` (a model): R4.1. K35 came from the review of known issues.

**Symptom.** With BatchNorm, the module had a loss of 0.07 to 0.28 after a round, but `result.parameters` and `load_deployment` had 4 to 18, against 0.82 for the initial model. After a rollback, a deferred round deployed the initial model with the withdrawn model's local tensors. A device without data got trained weights with frozen initial statistics.

**Cause.** `TorchLearner` estimated running statistics and spectral vectors inside every evaluation and load, so a loss belonged to tensors that the round never saw. `fine_tune` and the fallback for a full disk had the same mistake. Even the incumbent and the initial model were evaluated with new statistics, so the rule did not compare with what the device had.

**Invariant.** A candidate is a complete set of tensors. The round evaluates, stores, returns and loads exactly those.

**Fix.** The round asks the learner once for each new model's derived buffers. While it runs, a context variable makes `TorchLearner` evaluate and load exactly what it is given, also behind another learner, and in `apply_device_rule` and `select_model`. The incumbent and the unchanged initial model are candidates as they are. Without a stored model, a deferred round deploys the unchanged initial model. A device without data keeps its model if the task freezes the statistics of a layer that trains. A model that 0.4.0 has stored gets the device's statistics once, since a deferred round would otherwise load the bad arrays into the module.

**Rejected.** Exporting the module after the last load: a shuffling loader makes that a third model, and the incumbent would still be re-estimated. Removing the estimate from the public `evaluate` and `load_model`: simpler, but it is their documented behaviour.

**Cost.** One more evaluation in a round of a module with such buffers. A deferred round estimates nothing.

**Tests.** `test_torch_deployed_tensors.py` evaluates each result without the library, after invited, deferred and unstorable rounds, and after a withdrawal. 13 of its 14 cases failed before.
