# The server optimizer

## Problem

The step of 0.1.1 added `1.5 * w * delta / (1.5 + staleness)`. Its gap to centralized training was 0.12 nats on `dialects` and 0.24 on `languages`.
On nightly traffic 6 of 30 communities ended worse than without federation. On an LSTM it trailed FedAdam by 0.33.

Unless marked "Go", figures are from a NumPy prototype of the server with the simulator's clients and the recorded groups of 0.1.1: seed 1, one run each.
Cells are the mean gap, or mean / worst. The defaults were chosen on the five recorded workloads, their two nightly copies, Fashion-MNIST and the Norwegian corpus.

## Preconditioner

Three synchronous rounds with a line search, which is all that a stale nightly community gets. `v` is the mean squared delta over its mean.

| Divisor | Czech | Polish | A dialect of 477 clients | One of 32 |
|---|---|---|---|---|
| None | 0.668 | 1.202 | 0.234 | 0.291 |
| `sqrt(v + 0.01)`, each parameter, as in Adam | 0.394 | 0.509 | 0.174 | 0.203 |
| `v + 0.3`, each parameter | 0.304 | 0.506 | 0.120 | 0.195 |
| `v + 0.3`, each row (chosen) | 0.333 | 0.472 | 0.126 | 0.193 |
| Rows, and the full column covariance | 0.406 | 0.789 | 0.107 | 0.278 |
| Full row and column covariances | 0.501 | 1.230 | 0.129 | 0.354 |

I expected the full matrices to win. Rows cost one float each, so workers send no second model-sized sum.

## What each part gains

| Change, against the same rule without it | Without | With |
|---|---|---|
| Move toward `base + step`, instead of adding the step: `dialects` nightly; `languages` nightly | 0.166 / 0.753; 3.07 / 20.6 | 0.104 / 0.188; 0.224 / 0.513 |
| The same on `languages`; `single` | 0.108; 0.007 | 0.114; 0.011 |
| Bases interpolated from 6 snapshots, not exact: `languages` nightly | 0.210 | 0.211 |
| Weight proportional to the gap, not its square: `dialects`; `languages` | 0.081; 0.126 | 0.072; 0.111 |
| Weight by the example count, not its root: `dialects` | 0.050 / 0.170 | 0.046 / 0.149 |
| A pull toward relatives: `dialects`; `languages` | 0.098; 0.114 | 0.073; 0.137 |
| The trunk in that prior: `dialects`; `languages` | 0.057; 0.077 | 0.046; 0.069 |
| Following half of the prior's movement: `dialects`; LSTM | 0.050; 5.244 | 0.046; 5.162 |
| Momentum: `languages`; Fashion-MNIST loss | 0.091; 0.412 | 0.077; 0.391 |
| Adaptive damping, not `sqrt(mass)`: `languages`; Fashion-MNIST | 0.083; 0.407 | 0.077; 0.391 |
| A limit of 0.1 on a row's change: LSTM after 3 passes (with a slightly lower damping); 1.4M LSTM | 5.329; 6.051 | 5.187; 5.934 |

With a tenth of the clients' learning rate, `dialects` went from 0.061 to 0.064 and `languages` from 0.077 to 0.079.

The trunk surprised me. Centroids of unrelated synthetic communities have a cosine of 0.06, so regression shares nothing between them.
Yet they share the initial model's errors in rare rows, which signatures hardly show.

The proportional weight gives the busiest 20% of clients 30 to 34% of the weight over three days at a horizon of 5, and their fair share later ([step-rule.md](step-rule.md)).
The ledger's balance stays squared, since old and new replicas must compute the same value.

## What failed

| Attempt | Result |
|---|---|
| Moments relative to the dominant rows, not the mean | An unstable row raises every other row's step. `languages` nightly diverged, at 3.3. |
| A step size for each tensor, from its own cosine | 5.320 against 5.329 on the LSTM, where a fixed quarter for the recurrent weights gave 5.207. Saturated units send no reversing delta, so no cosine can show the harm. Hence the limit on a row's change. |
| Whitening the columns | 0.03 on the LSTM. It needs an eigendecomposition in each release, so it was not built. |
| Weight decay; a trail of 10 with momentum 0.8 | No gain once rows were limited; worse on all seven workloads tried. |
| The variance between clients, not the second moment | Stable on a toy model with one-parameter rows, but `languages` nightly 0.216 against 0.193. Rows of at least 16 parameters solved the toy case instead. |
| Counting every release of a stale night as evidence | The gains sum to `ln N` rounds, so the step size collapsed or overshot within one night. |
| A step size that ignores cosines from -0.1 to 0 | It stayed at its first value, 23 on the LSTM. Letting fresh updates raise it, twice as fast, and following 0.8 gave 5.22 against 5.30 after two passes (Go). |

## Faults that simple programs exposed

The workloads hid four faults, which mean estimation and linear regression on a real node showed at once.

| Fault | Error, against 0.1.1 | Fix |
|---|---|---|
| The prior pulled two opposite communities together | 2.8 against 0.036 | It counts only while it is as close as the clients' targets are to each other |
| After an overshoot the damping grew and momentum held the model in place | 0.064 against 0.003 | Momentum restarts on a reversal |
| A split replaced a group's relatives, and it followed that jump | 15 to 44 against 0.07 | Movement is measured with the previous relatives |
| One dominant client, and others that would each become dominant, blocked releases | No release in 200 updates | While a release is blocked, contributions below an equal share keep their weight |

## Many small groups

The Swiss German corpus was held out until the rule was otherwise final. Its first run ended at 5.73 with 15 groups, behind one FedAdam model at 5.65, so I tuned on it too.
After four passes, one run each (Go; repeated runs differ by up to 0.1, mostly through the random initial seeds):

| Change | Loss |
|---|---|
| None | 5.99 |
| Follow a prior up to three times as far away | 5.78 |
| That, and a row limit of 0.2; following 0.95; a third of the prior's weight | 5.93; 6.08; 5.78 |
| That, and an example weight of at most 1.3 | 5.64 |

The distance test had switched sharing off between close dialects. And a large client, whose delta is already larger, dominated its buffer and delayed releases, each of which moves a row only so far.
The final rule widens the distance to 2.5 and bounds the weight times the norm. That cost Fashion-MNIST 0.3 points of accuracy, and the worst dialect of `dialects` 0.02.
Logistic regression with 6 to 40 clients still ends further from the true weights than under 0.1.1 in two of three cases: 0.56 against 0.26, and 0.41 against 0.13.

## Adam clients

Three steps of Adam from a fresh state are nearly a sign. Every client lowers every token that it lacks by the full rate, so the deltas agree for ever and the cosine stays near 0.8.
The step size rose above 300, and the 1.4M LSTM diverged, at a loss of 13.7. The moments tell the cases apart: their concentration is 1.05 with Adam and 16 with SGD.
The step size is now bounded by that concentration and by the clients' disagreement. The price is that a model with equally active rows and a low learning rate gets no acceleration while its clients agree.
The bias itself remains. Roughly tuned FedAdam reaches only 6.21 with these clients after two passes, against 5.31 with SGD.
Reported losses would be the direct signal, but one client's loss varies by far more than a release gains.
[adam-clients.md](adam-clients.md) removes the bias on the client, and [trust-region.md](trust-region.md) continues with paired losses and a transformer.
