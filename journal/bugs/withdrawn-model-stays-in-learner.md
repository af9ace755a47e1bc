# A failed round could still leave a withdrawn model in the learner

**Found by** the independent tester `finals` (a model): `withdrawn_model_stays_in_learner.py`.

**Symptom.** After a restore, an app whose rounds failed kept using the withdrawn model, although the stored one was deleted or replaced.

**Cause.** [The earlier fix](failed-round-restores-withdrawn-model.md) asked whether *this round* had deleted the model. That missed a withdrawal that the app's own `ask_to_train` received,
one of an earlier round whose recovery failed, a `KeyboardInterrupt`, and in Java a last `loadParameters` that threw after a new model was stored.

**Invariant.** A round that returns leaves its stored choice in the learner. A round that fails stores no model, and leaves the learner's previous one, unless the deployed model is deleted; then it loads the initial one.

**Fix.** Python and Java load their choice *before* they store it. So the state has no model for as long as the learner can hold a withdrawn one, and one test of the state decides, in `_recover_learner` and `Round.runSteps`.
The time of the last refresh tells a deleted model from that of a device before its first round. Python's counter of withdrawals is gone, and no state is new.

**Cost.** If the choice cannot be stored, the learner loads two models, and Python measures the metrics of both.

**Rejected.** Always loading the deployed model after a failure needs no snapshot, but discards the result of `fine_tune`. A counter in the `Client` misses an app that opens one for each round.

**Not changed: the order of the upload and the choice.** Go and C store their choice before the upload, and Python and Java after it. So these two deploy a new model only in deferred rounds while every upload is refused for good, as by a proxy's 413.
Storing first needs one of two things. Either a failed round changes the learner's model, which the manual excludes, or the learner keeps a model that the state no longer names, whose withdrawal then reaches nobody. libraries.md states the difference.

**Tests.** The conformance scenarios `failed_round_*` fail each request and each call of the learner, with and without a withdrawal, and then a round of a new client. Seven of their cases in Python and Java failed before, and none in Go and C.
`test_interrupted_round_leaves_no_withdrawn_model_in_the_learner` covers the interrupt.
