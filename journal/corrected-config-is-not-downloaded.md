# A client kept a faulty client_config after its correction

**Found by** the independent tester `devices` (a model).

**Symptom.** An operator omitted a key that a Flower client's `evaluate` reads, and restored it. Every later round raised `KeyError` until the process restarted.

**Cause.** Only a check-in refreshed the settings, and the learner failed before it. Go and Java had the same bug for a learner that reads the configuration from the library's task.

**Fix.** After such a failure the round downloads the task, and repeats those calls once if the settings have changed. The tester's script now recovers in the first round after the correction, as its control does.

**Cost.** One more request in a round whose learner fails. Without a network, the learner's error is reported only after the retry timeout.

**Test.** The conformance scenario `corrected_config`, which failed for all three libraries.
