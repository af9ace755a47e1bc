# Random minibatches counted as noise

**Found by** the independent tester `check-clients` (a model), as a regression against 0.3.0.

**Symptom.** Without PyTorch, about 40 of 90 noise-free Flower devices got a signature of another kind and scale. Three dialects ended in 5 to 8 groups.

**Cause.** The [fix for noisy clients](flower-signature-bypasses-noise.md) took two trainings with a low cosine for noise. A few steps on random minibatches give such a cosine too.

**Fix.** That check is removed. The result of a training cannot tell sampling from added noise, and any limit divides one fleet at random. The script gives three groups of 30 again.

**Cost.** A client without PyTorch's `backward` that adds noise and evaluates sends finite differences of its held-out loss, as in 0.3.0. That is the lesser bug: it exposes no training example
unless the evaluation uses it, and an evaluation of 0 examples avoids it.

**Tests.** `test_random_minibatches_are_not_noise`. `test_noise_without_backward_is_not_bypassed` is the expected failure, unless the client passes `adds_noise=True`.

**Second occurrence.** The first version of the [detection by repetition](flower-noise-detection-by-repetition.md) took every random training without `backward` for noisy, as a review by a model found.
The test missed that, because its client was deterministic. It now samples minibatches, with and without PyTorch imported.
With `adds_noise=None`, a client that evaluates and calls no `backward` now skips the detection. It runs no training for its signature, or one if PyTorch is imported.
On a real node, 20 shuffling NumPy devices with the library of 0.3.0 and 20 with the current one ended in two groups before the fix, and in one after it.

Without an evaluation the detection still runs. It cannot change that signature, but it decides whether the client's accountant and seed advance: `test_noisy_client_without_backward_or_evaluation_repeats_no_seed`.
