# A community above the initial model, and two gaps above 0.3.1

## Catalan

On `languages-topical` with seed 1, Catalan's deployed loss was 0.062 above the initial model's for two hours, where the limit is 0.05.
I expected a wrong merge or a wrong offer. It was one of the 8 clients that the simulator followed. Its 204 training tokens preferred a foreign head by 0.07,
and its test text, from other pages, lost 0.50. Over 200 Catalan clients the excess was 0.002, and over all 60 Valencian ones 0.026, nearly all from one client that lost 1.40.
Neither a device nor the server can see text that has not been typed. The simulator now follows 32 clients. They include that Valencian one, so the same run reports 0.0504.

The same logs showed a real cause elsewhere. The rule preferred an offer that was up to 1% worse than the initial model, which is 0.044 nats here and 0.09 at a loss of 9.
That tolerance offsets an incumbent's fit to its own training data, and the initial model has none. These are replays of the logged losses of the first 20 hours, with seed 1.
A cell has the worst excess, on 8 clients unless noted, and the mean change of the loss from the initial model's.

| A deployed model must be | Nightly `languages` | `dialects-hard` | `languages-topical` | That, on 200 clients for 9 hours |
|---|---|---|---|---|
| At most 1% worse than the initial one | 0.034, -0.3215 | 0.024, -0.1956 | 0.062, -1.2225 | 0.026, -0.8456 |
| **No worse** (chosen) | 0, -0.3216 | 0.017, -0.1965 | 0.062, -1.2218 | 0.026, -0.8457 |
| 1% better | 0, -0.3212 | 0.003, -0.1957 | 0.062, -1.2218 | 0.026, -0.8456 |
| Better by 1.2 over the root of the example count | 0, -0.3209 | 0.004, -0.1944 | 0, -1.2223 | 0.027, -0.8456 |

The last rule would have passed the failed run, and gains nothing on the whole community. It also needs the scale of one example's loss. The chosen one has no constant.

Both clients deployed a head that does not cover them, which was the French group's. Without such heads as candidates, the whole communities' worst excess is 0.003,
and the share of devices that lose over 0.05 falls from 0.46% to 0.17%. But the mean loss of those 20 hours rises by 0.005, so they remain candidates.

## The mean gaps

Nightly `languages` with seed 1 had 0.163 against 0.156 under 0.3.1, and `languages-topical` with seed 2 had 0.095 against 0.088.
In the second, two communities of 60 clients made three quarters of the difference: British English, which has no group, and Galician, whose group came 3 hours later.

In the first, the trials of a stale community find its candidate up to 0.2 worse than its head for most of the later nights, while its step size still rises.
That looked like an overshoot to remove. Each row is one run of that case.

| Change | Mean gap |
|---|---|
| None | 0.163 |
| Entries keep their anchor although most voters were far from it | 0.161 |
| A stale group trains from its head while a candidate is held | 0.178 |
| The momentum that bridges staleness times 0; 2; 3.5 | 0.167; 0.151; 0.180 |
| The limit on singular values widens up to 10 times instead of 4 | 0.159 |
| The limit on rows does | 0.155 |

So shorter steps lose, as in [trust-region.md](../trust-region.md). Twice the momentum gained nothing on `languages-topical` (0.096), and is close to the value that loses.
The wider row limit is the best lead. Nothing was changed: one run cannot tell it from noise, and that limit exists for neural models, on which it was not run.

With the defaults, which now include pacing, the three seeds are 0.007, 0.005 and 0.001 above 0.3.1 on nightly `languages`, and 0.004, 0.007 and 0.007 on `languages-topical`.
So the second is no noise. Pacing saves it 15% of the updates, and its share of the difference was not isolated.

## The neural benchmark

The lower damping after a short step had never run on a neural model. Help with the transformer, nightly, seed 1, on one node ended at 3.740, and the recorded 0.3.1 at 3.708.
That looked like a loss, but the dataset had been prepared again. On the same dataset 0.3.1 ended at 3.748. So only runs from one prepared dataset compare.
