# A discard in a private task deleted the models that it had replaced

**Found by** an independent tester (a model). It was a regression of [the discard of any vector](discard-replaces-any-lost-vector.md).

**Symptom.** A private group lost the sum of a window and its working or served model. Without the working model, the discard published a record with an empty digest,
and each owner panicked at the window's release, after every restart and after a restore. Without the served model, the owner panicked in the encoder.

**Cause.** `Private.RemoveSums` returned all lost names, and not only those of its sums. The engine deleted them after it had replaced the models.
The encoder did not check a group's required models. The tests of private tasks lost only one vector at a time.

**Fix.** `Private.RemoveSums` returns only its own lost vectors. `Batch.AddSeed`, which encodes the result of every step and edit, returns an error for a group without a working, served or candidate model.

**Tests.** `TestGroupWithoutRequiredModelIsRefused`, and the three `Test...RecoversFromLossOfVectorCombinations`, which lose each vector of a group, each pair, and all of them.

**Cost.** None. The fix does not repair a record that was already published with an empty digest. No release had the bug.
