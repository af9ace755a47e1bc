# Java skipped the device rule on a device with only held-out data

**Found by** the independent tester `clients` (a model): R4.2.

**Symptom.** It deployed an offer with a loss of 4.2, against 1.0 for the incumbent.

**Cause.** An empty gradient was taken to mean that the device had no data at all. The shared scenario could not tell, because its offer was the best model.

**Fix.** A round decides whenever the learner has a loss. That costs such a device its evaluations.

**Test.** The conformance scenario `held_out_data_only` has bad offers. Only Java failed it.
