# Devices without held-out data offered to evaluate

**Found by** an independent tester (a model).

**Symptom.** Every group stayed on the initial model, and waited for reports that no device could send.

**Cause.** The rounds of Python and Java always sent `Acfl-Evaluate`. Go's did with an `Evaluate` that returns NaN.

**Fix.** A round evaluates the reference model first, and offers only if that gives a number. A direct check-in with an evaluation function still offers.

**Cost.** One more evaluation in each round.

**Tests.** `TestClients/small_model/no_held_out_data` and `test_only_device_with_held_out_data_offers_to_evaluate`.
