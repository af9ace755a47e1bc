# A failed round put a withdrawn model back into the learner

**Found by** the independent tester `devices` (a model): `failed_round_restores_withdrawn_model.py`. While uploads were refused, a running app kept the model that a restore had withdrawn, although the stored one was deleted.

**Cause.** After an exception, Python and Java restore the model that the learner held before the round.

**Fix.** If the round has deleted the stored model, they load the initial one instead. Go and C hold no model of the app, and the manual now says to read the deployed one after an error.

**Tests.** `test_failed_round_leaves_no_withdrawn_model_in_the_learner` and `failureAfterAWithdrawalLoadsTheInitialModel`.
