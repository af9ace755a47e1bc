# A failed round can still leave a withdrawn model in the learner

**Found by** the independent tester `finals` (a model): `withdrawn_model_stays_in_learner.py`.

**Symptom.** After a restore, an app whose rounds fail keeps using the withdrawn model, although the stored one is deleted or replaced.

**Cause.** [The earlier fix](failed-round-restores-withdrawn-model.md) misses two paths. Python counts only the withdrawals during `run_round`, so not one that the app's own `ask_to_train` received before.
Java restores the model from before the round if the last `loadParameters` throws, after the round has stored a new model.

**Status.** Open.

**Test.** `test_failed_round_after_ask_to_train_leaves_no_withdrawn_model` is an expected failure. The Java path has no test.
