# An idle group kept its lost sums of squares while a voter was down

**Found by** an independent tester (a model).

**Symptom.** The group's next update stalled the task until another discard.

**Cause.** The step of an idle group only marked its buffer.

**Fix.** Idle and active groups share one check, which precedes the step.

**Test.** `TestDiscardEstimatesSquareSumsOfIdleGroupWhileVoterIsDown`.
