# Stochastic rounding in each step counted as noise

**Found by** the developer (a model) of the [detection by repetition](flower-noise-detection-by-repetition.md), as a regression against 0.3.0.

**Symptom.** A PyTorch client that rounds its weights or gradients randomly in each step got the direction of training as its signature.

**Cause.** The detection exempts results with two adjacent levels. The errors of several steps add up to more levels.

**Fix.** A weight without a gradient keeps the level of its first rounding. So the exemption also applies if those weights have two levels, and at least a third of them differ between the trainings.
On a real node, 0 of 20 devices that round their weights count as noisy, instead of 20. Each of ten kinds of noise is still detected on 20 of 20.

**Left.** A rounded gradient looks like noise that is proportional to each element. Weight decay moves every weight in each step. Both need `adds_noise=False`.

**Test.** `test_stochastic_rounding_in_each_step_is_not_noise`, with an expected failure for gradients.
