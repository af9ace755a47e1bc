# A Flower client's momentum included trainings that were not uploaded

**Found by** an independent tester (a model).

**Symptom.** Clients that keep one SGD optimizer across rounds stopped improving. With 10 clients of a next-word model, a rate of 0.1 and a momentum of 0.9,
the served loss after 24 rounds was 1.71 to 1.75 in three runs, against 1.59 to 1.60 with a new state in each `fit`. With the fix it is 1.59 to 1.60.

**Cause.** A round also trains for the signature and for the local model. The latter starts from the initial model, and left its large gradients in the momentum of the next upload.

**Fix.** `Learner.isolate_training` encloses those trainings and `fine_tune`. The Flower learners give each PyTorch optimizer a copy of its state for the duration of each step, and restore the client's
schedulers and modules afterwards. Restoring the state only at the end would miss a `state_dict` that `fit` saves.

**Cost.** One copy of the optimizer's state and of the client's modules during those trainings.

**Left.** Another framework's optimizer, and other state of the client, cannot be reached. Copying the whole client would also repeat its random noise and reset its privacy accounting.

**Test.** `test_flower_isolation.py`, with an expected failure for what is left.

Revised for [optimizer state](flower-fit-reads-optimizer-state.md) and [`fine_tune`](fine-tuning-reverted-personal-layers.md).

A wrapper optimizer that skips `Optimizer.__init__` failed every round, since it has no hooks for `state_dict` (an independent tester, a model).
The hook is now skipped for it (`test_optimizer_that_skips_its_base_constructor_does_not_fail_round`).
