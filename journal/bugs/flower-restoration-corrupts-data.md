# Restoring a Flower client's attributes corrupted its data

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** A client whose `fit` shuffles its examples had wrong labels for 692 of 900 after one round, and uploaded updates trained on them. Examples that `fit` took from a queue were lost.
A restored counter made every round fail on an existing output directory. A `DataLoader` with spawned workers could not pickle `numpy.random.seed`.

**Cause.** The [restoration of the client's state](flower-own-state.md) took labels, ratings and row counts for training state, and missed in-place changes of the data that they belong to.
The [noise detection by repetition](flower-noise-detection-by-repetition.md) restored part of the attributes between its trainings, and replaced the seeding functions.

**Fix.** Both are reverted, except for the argument `adds_noise`. Checksums of the other arrays would not have covered queues or files.

**Cost.** The bugs of those two entries are open again. They change no example.

**Tests.** `test_round_keeps_data_that_fit_changes` and `test_round_repeats_no_value_of_fit_counter`.
