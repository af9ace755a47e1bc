# The noise detection missed ten kinds of noise, and misjudged low-rank compression

**Found by** the independent testers `check-second`, `clients` and `final` (models).

**Symptom.** A noise-free gradient was sent for seeded or proportional noise, for noise before a sign, a clamp or a quantizer, and for all noise without `backward`.
Low-rank compression with error feedback counted as noise from a device's second signature on, a regression against 0.3.0.

**Cause.** The [detection](compression-counted-as-noise.md) compared consecutive trainings under zero gradients. They differed in the client's state as well as in their random numbers, so it had to guess from the shape of the differences.

**Fix.** The trainings now differ only in their random numbers. The [client's state](flower-own-state.md) is reset between them, except for integers, which can be seeds. The gradients are fixed and nonzero, and seeded streams are shifted.
Two equal results end the detection. Otherwise a difference is noise, unless a step size or one stochastic rounding explains it.

No detection can be complete: constant noise equals a stored correction, and without `backward` shuffling equals noise. So both learners have the argument `adds_noise`, and the default takes a random training for noisy.

| Clients, 20 of each kind, on a real node | Count as noisy, before | After |
|---|---|---|
| Noise before a clamp, a ternary quantizer or a mask; randomized response; no noise for a zero delta | 0 or 1 | 20 |
| Noise after `torch.manual_seed`, `numpy.random.seed` or `random.seed` | 0 | 20 |
| PowerSGD or a truncated SVD with error feedback, second signature | 19 or 20 | 0 |
| QSGD or TernGrad of the delta | 0 | 0 |
| Stochastic rounding in each step; sign compression with a residual in a global variable, second signature | 0 | 20 |

**Failed attempts.** One bound of a third for the fraction of random elements missed weak noise under a changing learning rate. One of an eighth misjudged a global hand-written Adam on 10 of 20 devices.
Fixed gradients for every weight trained a personal layer that `fit` saves.
At first every random difference counted, stochastic rounding too. Two communities of QSGD clients with 192 or 1,536 examples then ended in four groups.

**Cost.** Two to four more trainings for each signature, and stored signatures are computed again. The last row of the table, and a client that shuffles without `backward`, now get the direction of training unless they pass `adds_noise=False`.
That differs from their signature in 0.3.0, and depends on the amount of data. In one run, shuffling NumPy clients with 100 or 4,000 examples still ended in one group for each of two communities.

**Tests.** `test_undetected_noise_is_not_bypassed` and `test_residual_of_error_feedback_is_not_noise`.
The expected failures without `adds_noise` are `test_constant_noise_of_private_generator_is_not_bypassed` and `test_residual_outside_client_is_not_noise`.
