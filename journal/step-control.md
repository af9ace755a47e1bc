# Step control by trials, and stale or lagging updates

## Problem

With the release check, the trust region and isolation, three results were worse than under 0.2.0: the worst nightly language, LoRA adapters, and fleets that train from the served model.
Cells are the mean / worst gap in process, seed 1 and one run each, unless they list seeds. The worst gap moves by about 0.05 under any small change.
*Transformer* and *LSTM* are the final mean loss of 600 nightly clients of the help corpus with the true groups. They ran against the in-process backend, scored on 12 clients a language.
Routing and the reviewer changed during this work, so compare only within a table.

## The worst nightly language

Polish has three stale rounds in all. Removing one mechanism at a time:

| Removed | `languages`, nightly |
|---|---|
| Nothing | 0.180 / 0.525 |
| The release check | 0.185 / 0.398 |
| The spectral limit | 0.175 / 0.358 |
| Resets | 0.176 / 0.465 |
| The row limit | 0.187 / 0.576 |
| The dominance limit | 0.176 / 0.525 |

A trace of every release and trial showed four causes.

1. Far from the optimum, the largest singular values are progress. The trials showed that, with nearly linear losses, but nothing used them.
2. The first night's deltas come from the initial model. For isolation they counted as trained from a former model of the new group, which is another language's.
3. The prior's movement entered the trailing model, but a stale base lacks it. Swedish saw a cosine of -0.8 for a whole night, and its step size fell from 10 to 3.
4. Nobody evaluates the last release of the trace, which is worth up to 0.11 to Polish. That remains, and is the price of the check.

| Change, against the same code without it | Without | With |
|---|---|---|
| The spectral limit before the row limit | 0.180 / 0.525 | 0.170 / 0.488 |
| Trials widen the spectral limit, and momentum bridges the delay (not measured apart) | 0.170 / 0.488 | 0.164 / 0.384 |
| A row's target is limited too, not only its change in a release (seed 2) | 0.182 / 0.537 | 0.170 / 0.465 |
| The initial model as a base: Polish, seeds 1 and 2 | 0.394, 0.473 | 0.392, 0.381 |
| No cosine while the base holds no release: Swedish, seeds 2 and 3 | 0.434, 0.338 | 0.381, 0.391 |
| No momentum then either | 0.381, 0.391 | 0.253, 0.260 |

The order of the limits was also LoRA's fault. The spectral limit took its floor, twice the mean delta, from a step whose rows were already clipped, so the two multiplied.
In a deterministic copy of the example the order took the loss from 1.445 to 1.420, and the trials to 1.371.
On a loaded local cluster, where the number of epochs varies, the example ended at 1.45, 1.46 and 1.52, alternating with 0.2.0 at 1.52, 1.44 and 1.41.

## What the losses may control

| Rule | Result |
|---|---|
| The step size follows the best point in both directions | 0.224 / 0.804. As [before](trust-region.md#losses-as-the-control-signal), a trial's horizon is too short to lower it. |
| Both limits follow it in both directions | Fresh languages lose 0.015, the LSTM 0.04. |
| Both limits, never below their default | Best for LoRA (1.35), but every LSTM run with a wider row limit was worse than its control, or equal. |
| A separate factor on the step, which returns to 1 | LSTM 4.669 against 4.632. It used up the positive cosine from which the step size would have grown. |
| A worse candidate returns to the served model during a stale night | 0.178 / 0.497 against 0.170 / 0.488 |
| The spectral limit, never below its default, and the step size only upward (chosen) | With the stale margin removed: LSTM 4.614 against 4.651. The transformer is unchanged, within 0.01. |

Keeping the prior's movement out of the trailing model also cured Swedish. But the momentum then extrapolated what was copied, and the LSTM lost 0.04 to 0.06.

## What could not be deleted

Only the limit on the deltas' growth went, with its state: after a twentyfold rise of the clients' rate the transformer ended at 4.47 without it and the trust ratio, and at 4.51 with both.

| Deleted | Harm |
|---|---|
| The stale margin | None with trials. Without them, one stale community's worst rise went from 0.01 to 0.08. It now applies only there. |
| The trust ratio | None in the engine's tests, on LoRA or on nightly languages. But on `dialects` the step size reached 600 behind the trust region: 0.051 against 0.036. |
| The widening for stale rounds | 0.172 / 0.495 against 0.160 / 0.411 |
| The scale of tensors that start at zero | LoRA 1.386 against 1.371; with half as many epochs 1.544 against 1.510 |
| The momentum's restart; the limit on extrapolation | Convergence and isolation tests fail |

An unchecked dialect of 30 clients overfitted by 0.030 with the new limits, and by 0.009 at the tolerated cosine of 0.2.0. So groups without trials use that.

## Lagging updates

| `languages`, 60% of the clients without reports | Gap |
|---|---|
| Before | 0.115 / 0.535 |
| A tenth of the weight for lagging updates | 0.128 / 0.643 |
| Their targets keep 0.75 of the candidate's lead | 0.090 / 0.328 |
| That, and a partial release counts as the trial's whole mass | 0.078 / 0.326 |
| `1 - s²` in place of 0.75 | 0.079 / 0.352 |
| That, but not after a held candidate | 0.090 / 0.326 |
| That, but less as the damping grows (chosen) | 0.085 / 0.397 |

Without one of the last two rules, the lead amplified the noise of a converged quadratic.

*Scale* is 40,000 clients of 8 communities, with 167 updates a second for 6 minutes. About 2% of them train from the candidate. Unchecked it ended at 3.957 before this work, and at 3.928 with the delay bridged.

| *Scale* | Mean loss |
|---|---|
| Before | 4.027 |
| Lagging targets keep all of the lead; a twentieth of their weight | 4.031; 4.058 |
| Momentum bridges the delay | 4.014 |
| And trials raise the step size | 3.999 |
| And a partial release counts as the trial's whole mass (chosen) | 3.993 |
| That, with 0.75 of the lead | 4.008 |
| That, with a sample of 10% | 3.980 |

After a partial release the rest of the mass counted as staleness, so the gain fell from 0.06 to below 0.01. With so few updates from the candidate, nothing corrects its stiff directions, and keeping the lead does harm.
These gains did not carry over to the 200,000 clients of [releases.md](../docs/releases.md#cost): 3.727 against 3.655 unchecked, from 3.730 against 3.652.
What remains is the delay of a trial in each round, and a line search that stops where the stiff directions overshoot. A second download for more clients would remove it, but exceeds the byte budget.

## Overfitting without reports

With 79 English clients the base has 3.48. Their deltas look like those of a small language that still gains: both have a cosine near 0.

| Prior of a task's only group | English, no reports | German, with reports |
|---|---|---|
| None | 3.594 | 3.718 |
| The initial model as 20 clients; as 100 | 3.465; 3.421 | |
| Its James-Stein weight, seeds 1 to 3 | 3.480, 3.483, 3.476 | 3.765 |
| Twice that, and only without reports (chosen) | 3.466, 3.477, 3.467 | As without |

A fixed weight would bias a small task whose optimum is far away. The German column shows what a small task without reports pays if it has much to learn.
