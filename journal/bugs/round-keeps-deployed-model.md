# A round left the wrong model in the application's module

**Found by** independent testers (models).

**Symptom.** A failed round left the initial model plus noise in a PyTorch module. A successful one left a Flower client on the local-only model.

**Cause.** A round overwrites the module, and only its successful end loaded a model. The Flower learners had no `load_model`.

**Fix.** `Learner.preserve_model` encloses `run_round` and `fine_tune`, and restores PyTorch modules after an exception. The Flower learners load a model by evaluating it.

**Cost.** One copy of the module in host memory during a round, frozen tensors included. Flower evaluates once more, and keeps the last model. Neither was measured.

**Left.** A Flower client without an evaluation cannot be given a model. One whose model is not a PyTorch attribute is restored only to a model that the same learner loaded. Java restores nothing, as java.md says.

**Test.** `test_deployed_model.py` fails each request and each forward pass in turn, for `TorchLearner` and `FlowerLearner`.
