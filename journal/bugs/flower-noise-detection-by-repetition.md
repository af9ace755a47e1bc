# The noise detection missed ten kinds of noise, and misjudged low-rank compression

**Found by** independent testers (models).

**Symptom.** A noise-free gradient was sent for seeded or proportional noise, for noise before a sign, a clamp or a quantizer, and for all noise without `backward`.
Low-rank compression with error feedback counted as noise from a device's second signature on, a regression against 0.3.0.

**Cause.** The [detection](compression-counted-as-noise.md) compared consecutive trainings under zero gradients. They differed in the client's state as well as in their random numbers, so it had to guess from the shape of the differences.

**Failed attempt.** The trainings differed only in their random numbers. The [client's state](flower-own-state.md) was reset between them, the gradients were fixed and nonzero, and wrapped seeding functions shifted seeded streams.
It detected more noise, but the reset [corrupted the client's data](flower-restoration-corrupts-data.md), so it was reverted.

| Clients, 20 of each kind, on a real node | Count as noisy, before | With the attempt |
|---|---|---|
| Noise before a clamp, a ternary quantizer or a mask; randomized response; no noise for a zero delta | 0 or 1 | 20 |
| Noise after `torch.manual_seed`, `numpy.random.seed` or `random.seed` | 0 | 20 |
| PowerSGD or a truncated SVD with error feedback, second signature | 19 or 20 | 0 |
| QSGD or TernGrad of the delta | 0 | 0 |
| Stochastic rounding of each step's gradient; sign compression with a residual in a global variable, second signature | 0 | 20 |

**Its earlier versions.** One bound of a third for the fraction of random elements missed weak noise under a changing learning rate. One of an eighth misjudged a global hand-written Adam on 10 of 20 devices.
Fixed gradients for every weight trained a personal layer that `fit` saves.
At first every random difference counted, stochastic rounding too. Two communities of QSGD clients with 192 or 1,536 examples then ended in four groups.
Counting every random training without `backward` as noisy separated ordinary NumPy clients from those of 0.3.0.

**Kept.** No detection can be complete: constant noise equals a stored correction, and without `backward` shuffling equals noise. So both learners have the argument `adds_noise`, which replaces the detection.

**Why the default cannot be complete.** Two cases of the test were compared on a real node with noise-free clients: `ConstantSeedClient` with one that adds a stored correction, as SCAFFOLD does,
and `RandomizedResponseClient` with stochastic sign compression. Each pair returned equal arrays in all five trainings, so only the application's intent differs.
The one rule that covers every case gives all clients the direction of training, which [splits communities by size](../flower-signature.md).

**Tests.** `test_undetected_noise_is_not_bypassed` and the [low-rank case](low-rank-compression-counted-as-noise.md) of `test_residual_of_error_feedback_is_not_noise` pass with that argument, and are expected failures without it.
