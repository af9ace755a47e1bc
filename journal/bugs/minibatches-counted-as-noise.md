# Random minibatches counted as noise

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** Without PyTorch, about 40 of 90 noise-free Flower devices got a signature of another kind and scale. Three dialects ended in 5 to 8 groups.

**Cause.** The [fix for noisy clients](flower-signature-bypasses-noise.md) took two trainings with a low cosine for noise. A few steps on random minibatches give such a cosine too.

**Fix.** That check is removed. The result of a training cannot tell sampling from added noise, and any limit divides one fleet at random. The script gives three groups of 30 again.

**Cost.** A client without PyTorch's `backward` that adds noise and evaluates sends finite differences of its held-out loss, as in 0.3.0. That is the lesser bug: it exposes no training example
unless the evaluation uses it, and an evaluation of 0 examples avoids it.

**Tests.** `test_random_minibatches_are_not_noise`. `test_undetected_noise_is_not_bypassed[OtherFrameworkClient]` is the expected failure.
