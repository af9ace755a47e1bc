# A Java application never recovered from a replaced task

**Found by** an independent tester (a model).

**Symptom.** A task was deleted, and created under the same name with a larger model. The updated application threw `IllegalArgumentException` in every round, across restarts.

**Cause.** Only a check-in validated the stored task, and the learner failed on the stored reference before it. Go and Python download the task at each start.

**Fix.** After such a failure the round downloads the task, and starts again once if it has changed. The tester's script and its control now complete every round.

**Cost.** One more request in a round whose learner fails.

**Test.** The conformance scenario `replaced_shape`, for all three libraries.
