# The trust region, and what held-out losses may control

## Problem

On a pretrained transformer, single releases of 0.2.0 raised a community's loss by 0.8 to 1.3 nats. A release check hides that from clients that report losses, but not from the others.

I split a step that overshot by tensor. A quarter of it gained 0.22 and all of it lost 0.09. No tensor was at fault alone, and no row exceeded its limit.
But in every matrix the largest singular value held 24 to 86% of the step's squared norm. Thousands of rows moved the same way, along the mean input of the layer, where the clients' own steps had already converged.

## One group

A prototype without the prior: 50 releases of 6 clients at a gain of 0.5, seed 1. Cells are the loss of a running mean of the releases / the largest rise of any release above an earlier one.

| Rule | Step size | Transformer, German | LSTM, Trøndersk |
|---|---|---|---|
| FedAdam, best of three rates | | 3.80 / 0.00 | 5.47 / 0.00 |
| Rows only, as in 0.2.0 | 4; 16 | 3.70 / 0.08; 3.73 / 0.70 | 5.79 / 0.00; 5.49 / 0.02 |
| Columns whitened by a running covariance | 16; 48 | 3.57 / 0.05; 3.60 / 0.07 | 5.80 / 0.00; 5.45 / 0.00 |
| Rows and columns whitened | 16; 48 | 3.58 / 0.02; 3.54 / 0.06 | 5.93 / 0.00; 5.49 / 0.00 |
| Singular values clipped at 0.04 of the matrix's norm (chosen) | 16; 48 | 3.58 / 0.06; 3.58 / 0.09 | 5.49 / 0.00; 5.38 / 0.00 |

Clipping depends least on the step size, and has no state. It is also a function of a step that has already met the dominance limit, so it reveals nothing further.
20 singular values take 42 ms for an embedding of 1.4 million parameters (`BenchmarkClipEmbedding`). With 12 the loss was 0.01 higher than with 24, which is within the noise.

## The radius

From here on the figures are from the Go engine, one run each; repeated neural runs differ by about 0.02. *Transformer* is the final mean loss of 600 clients of the help corpus that report no losses (0.2.0: 4.03).
*Stale* is the mean gap of the simulator's nightly `languages`, in which some communities get three rounds in all (0.179).

| Radius, relative to a matrix's norm | Transformer | Stale |
|---|---|---|
| 0.06 | 3.98 | 0.365 |
| 0.2 | 4.04 | 0.261 |
| 0.06, or 4 mean deltas if that is more | 4.03 | 0.243 |
| 0.06, and a second adaptive step size for the clipped part | 4.00 | 0.260 |
| 0.06 in the metric of the moments | 3.99 | 0.400 |
| 0.6 over the number of matrices | 4.00 | 0.214 |
| 0.3 over that number, times the root of the releases from one base | 3.94 | 0.199 |
| That, linear in the releases, and with the row limit of 0.2.0 | | 0.190 |

The first five rows ran with an early release check, under which the rule of 0.2.0 had 0.223; the others ran without the check, where it had 0.187.

No fixed radius suits both the transformer's 10 matrices and the bigram model's 2. The relative changes of layers add up, so the sum is what must be bounded.
The final widening lies between the last two rows. I expected the spectral limit to replace the row limit, but a step in one rare row has a small singular value.

A LoRA factor starts at zero, and so had no radius. `examples/lora.py` ended at a mean loss of 1.78 from 1.92, against 1.50 under 0.2.0. With the model's scale for such tensors it ends at 1.65, and at 1.62 with no spectral limit at all.
Widening both limits while steps are parallel to the recent movement gave 1.60, which three runs cannot tell from noise, so it was not kept.

With the radius in place, a tolerated cosine of 0.15 in place of 0.1 gained 0.01 on the transformer and 0.007 on *stale*. A momentum of 0.7 gained 0.004 on `languages`, but converged less closely on quadratic losses.

## Losses as the control signal

The plan was that the winning fraction of each trial sets the step size, and replaces the fitted constants. Every such rule lost. Cells are mean gaps; those without feedback are from neighboring commits.

| Rule | `languages` | `languages-topical` |
|---|---|---|
| No feedback | 0.064 | 0.134 |
| Halve the step after any worse candidate, double it after a pass | | 0.179 |
| Step size times `2^(fraction - 0.5)` after each trial | 0.103 | |
| The same, only after a pass or a divergence | 0.087 | 0.156 |
| Halve the step and reset the candidate if it is significantly worse | 0.118 | 0.171 |
| The same if it is worse at all | 0.161 | 0.241 |

A trial sees a few releases. Over that horizon the noise in stiff directions always outweighs the progress in flat ones, so the best fraction is small long before the model has converged.
Releasing a quarter at a time already averages that noise away, and the candidate should keep its pace. Shorter steps even preserve its noise for longer, so that each later trial fails too.
The one gain was on Swiss German, which overfits: 5.47 against 5.55 in one run, and it did not repeat.

So only a divergence shortens the steps. The constants could not go either, since clients without reports need them. Without the first extrapolation, *stale* is 0.464 and the transformer 4.22.
Only `maxStepSize` and one of two equal rates were removed.

## Sharing between checked groups

With the true Norwegian regions as its groups acfl reached 5.09, where FedAdam with one model first and the regions later reaches 5.03. The gap was in the optimizer, not the partition.
A group's clients have overfitted, so their deltas point away from what other groups have learned, and the limit on following closed in about every second release.

| Change | Norwegian, 5 days | Swiss German, 6 days | `languages` | `languages-topical` |
|---|---|---|---|---|
| None | 5.165 | 5.57, 5.58 | 0.069 | 0.105 |
| No limit on following (chosen, while trials pass) | 5.100 | 5.50, 5.48 | 0.061 | 0.093 |
| That, following 0.95 | 5.173 | 5.49, 5.55 | 0.062 | 0.108 |
| Only the margin for chance removed | 5.193 | 5.66 | 0.065 | 0.102 |

A decay of 0.05 toward the prior gained a further 0.04 on Norwegian, but 0.03 raised the gap of `languages-topical` from about 0.2 to 0.36.

## Rises that no release causes

With the check and the trust region, nearly every remaining rise above 0.1 that I traced came when clients changed group, mostly in the first two days.
The largest, 0.7 and 2.5 nats for an hour, had one cause: a seed with a few updates won the clients of a trained group, and still served the initial model. `engine/warmstart.go` covers that.

Two causes remain. The warm-up can merge the fragments of a small language into foreign groups. And once the unused seeds are gone, a community that has not reported yet gets the nearest group's model, even if the initial one suits it better.

## Before and after

0.2.0 with its own client, on one node with seed 1, against the range of the three seeds in [results](../docs/results.md#neural-models).

| Case | Final mean loss | Above its earlier best | Above the base |
|---|---|---|---|
| Help, transformer | 3.62; 3.50 to 3.51 | 0.81; 0.15 to 0.40 | 0.55; up to 0.01 |
| Nightly | 3.85; 3.73 to 3.77 | 1.23; 0.20 to 0.23 | 1.23; 0.05 to 0.22 |
| AdamW | 5.06; 3.47 to 3.48 | 2.94; 0.11 to 0.21 | 2.92; 0 |
| 79 clients | 3.71; 3.41 to 3.43 | 1.03; up to 0.02 | 1.03; 0 |
| 40 days | 6.08; 4.22 to 4.23 | 3.42; 0.16 to 0.25 | 3.12; up to 0.03 |
| Help, LSTM | 4.02; 3.87 to 3.91 | 0.21; 0.13 to 0.22 | 0.04; 0 |
| Nightly | 4.34; 4.19 to 4.25 | 0.22; 0.19 to 0.50 | 0.20; 0.08 to 0.26 |
| Manuals, transformer | 3.83; 3.74 to 3.76 | 0.70; 0.23 to 0.43 | 0.55; up to 0.30 |
| Nightly | 4.10; 3.97 to 4.01 | 1.02; 0.07 to 0.30 | 0.48; 0.04 to 0.12 |
| Norwegian, LSTM | 5.12; 5.08 to 5.11 | 0.63; 0.43 to 0.84 | 0.28; 0 |
| Swiss German, LSTM | 5.54; 5.49 | 0.29; 0.08 to 1.26 | 0; 0 |

The LSTM hardly overshot before, so its rises did not shrink. Manuals had been run once before the [last change of the merge rule](group-cost.md#measured-losses), which was chosen on Norwegian.
