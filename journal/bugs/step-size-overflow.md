# Trials during a pause overflowed the step size

**Found by** an independent tester (a model), with `paused_trials_overflow_step_size.py`.

**Symptom.** After about 1,060 epochs of a pause, `GET /v1/groups` failed on `+Inf`, and one honest update stalled the task.

**Cause.** A pause keeps the served model, so one candidate passed in every epoch, and each trial doubled the step size. Only a release limited it. `FollowPrediction` then accepted a share of NaN.

**Fix.** A candidate that passes again during a pause no longer changes the step size. The stored value is at most 1e6, and `FollowPrediction` refuses NaN.
A node clears a larger or NaN step size when it loads a state, and the next release estimates a new one. The other values that trials change, the backoff and the expansion, already had limits.

**Tests.** `TestRepeatedTrialsOfAPausedCandidateRaiseTheStepSizeOnce` (a factor of 65,536 before the fix) and `TestStoredStepSizeThatOverflowedIsRepaired`.

**Cost.** None on the [recorded workloads](unconfirmed-evaluation-offers.md).
