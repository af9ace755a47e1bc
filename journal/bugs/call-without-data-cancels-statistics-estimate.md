# A call without data cancelled the estimate of statistics for a state of 0.4.0

**Found by** the independent tester `finals` (a model): `call_without_data_ends_statistics_repair.py`.

**Symptom.** After the upgrade, one `select_model` call without data read a rewritten manifest. Later calls with data kept the model without its running statistics, at a loss of 5.8 against the initial model's 0.88.

**Cause.** [The earlier fix](selection-with-frozen-statistics.md) recognizes a state of 0.4.0 by its missing `base_url`. Accepting a changed manifest stores `base_url`, even if the call estimates nothing.

**Fix.** Every choice stores its statistics, even if there are none. An incumbent without that row is evaluated again, so only an estimate ends the wait, and the flag is gone.

**Test.** `test_call_without_data_keeps_the_estimate_of_statistics_pending`.

**On a full disk** the repeated evaluation failed every call, since it could not store its result. The independent tester `exports` (a model) showed that with `upgraded_selection_fails_on_full_disk.py`. That write may now fail (`test_state_of_the_previous_release_keeps_its_model_on_a_full_disk`).
