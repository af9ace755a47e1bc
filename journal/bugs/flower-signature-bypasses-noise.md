# The Flower signature bypassed a client's noise

**Found by** an independent tester (a model).

**Symptom.** A client whose `fit` clips its change and adds noise sent a noise-free gradient as its signature. Its one example was decoded from the check-in.

**Cause.** The recorder read the gradients inside `fit`, before the noise. Finite differences of `evaluate` bypass it as well.

**Fix.** A client that adds noise gets the direction of one ordinary `fit`, which is post-processing of that result. The recorder already hands `fit` zero gradients, so any change of a gradient or weight
that is not weight decay or momentum is noise. Without PyTorch's `backward`, two trainings with nearly uncorrelated changes are noise. The fingerprint has a new prefix, so stored signatures are computed again.

| Option | Verdict |
|---|---|
| Always use the result of `fit` | It splits communities by size ([size effect](../flower-signature.md) 0.46 against 0.02). |
| Compare two recordings | Not built: it misses noise from a seed that is set for each round. |
| Any change but weight decay is noise | The first version. An optimizer of the client's own with momentum, as Keras has, would count as noise from its second signature on. |

**Cost.** Two more trainings before finite differences. A noisy client releases one more result for each signature. Weight clamping and control variates count as noise, and get the weaker signature.

**Left.** Noise that is proportional to the gradient vanishes in a recording. Without `backward`, seeded or weak noise looks like a deterministic or shuffled training. Opacus, Keras and Flower's own mods were not run.

**Tests.** `test_flower_noise.py`, with seven kinds of noise. `test_undetected_noise_is_not_bypassed` is the expected failure of what is left.

The detection has since been replaced: see [compression](compression-counted-as-noise.md) and [minibatches](minibatches-counted-as-noise.md).

An independent tester (a model) showed that noise followed by sparsification or a sign is not detected either. That stays open, as in 0.3.0:
a sign cannot be told from stochastic rounding by this rule, and the wider rule misjudged honest clients.

An independent tester (a model) added a clamp or ternary quantization after the noise, randomized response, and noise that is omitted for a zero delta. They stay open too, as expected failures.
A failed attempt lowered the required fraction of random elements from a third to 5%. It detected the first three on 12, 5 and 9 of 12 devices, but misjudged stochastic rounding in each step on 10,
and sign compression with error feedback on 9. A reliable fix needs the application to declare its noise.
