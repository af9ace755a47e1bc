# The model step

Losses are means over communities in nats, given the true groups, with seed 1 and one run each. Differences under 0.005 are noise.

## Balance

The target is at most 25% of the weight for the busiest 20% of the clients. With x the gap between a client's updates over a horizon
of H × clients, the recipe's `min(1, x)` with H = 5 gives 23% by calculation. On the traces it gives 23 to 25% in the second half, but
**30 to 34% over the whole three days**. A rare client is credited for a gap only when it ends, and the horizon is short while few clients are known.

| Weight | `dialects`: whole trace, second half | `dialects-hard` | Total mass on `dialects` |
|---|---|---|---|
| x, H = 5 | 30%, 23% | 34%, 25% | 13,953 |
| x, H = 12 | 26%, 19% | 29%, 16% | 9,314 |
| x (4x + 1) / 5, H = 5 | 21%, 11% | 27%, 12% | 10,419 |
| x², H = 3 (chosen) | 20%, 10% | 26%, 12% | 12,882 |

The table takes 20% of *all* clients, of whom up to 13% never report; the two `languages` traces give 28% that way.
Taking 20% of those that report, the chosen rule gives 19 to 23% on all five traces.

The price is that in the long run a busy client counts about half as much as an average one. The third row also lost a quarter of the mass, which cost
0.009 on `dialects` and 0.027 on `languages` at the same step size. That is why the horizon is shorter.

Every rule that is also under 25% of all clients on all five traces lost quality, so x² stays. These runs have the example weight and the gain of [the second version](#the-second-version-of-the-step).

| Weight | Highest share of the five traces | `dialects` | `dialects-hard` | `languages` | Fashion-MNIST |
|---|---|---|---|---|---|
| x², H = 3 (kept) | 27.8% | 4.145 | 4.343 | 3.402 | 85.8% |
| x³, H = 3 | 23.7% | 4.152 | 4.349 | 3.415 | 85.5% |
| x⁴, H = 2.5 | 23.2% | 4.152 | 4.350 | 3.414 | 85.4% |
| x², H = 6, damping 1.5 | 24.7% | 4.160 | 4.351 | 3.407 | 85.4% |
| x², H = 3, with a first update's gap counted from the start of the task | 22.6% | 4.147 | 4.350 | 3.424 | 85.7% |

Equal weights for all clients that report would already give 23%. The excess comes from the first half of a trace: in the second half the share is 9 to 14%.

## Step size and damping

| Balance | Step size, damping | `dialects` | All stale | `languages` | All stale | Fashion-MNIST | All stale |
|---|---|---|---|---|---|---|---|
| x | 2, 4 | 4.149 | 4.192 | 3.432 | | | |
| x | 2, 2 | 4.163 | 4.193 | 3.383 | | | |
| x | 2, 1 | 4.202 | 4.235 | 3.368 | | | |
| x | 3, 3 | 4.159 | 4.272 | 3.369 | | | |
| x² | 2, 3 | 4.155 | 4.201 | 3.421 | 3.645 | 0.410 | **1.235** (58% accuracy) |
| x² | 1.5, 2 (chosen) | 4.155 | 4.197 | 3.429 | 3.693 | 0.409 | 0.656 (77%) |

I expected small groups to be under-trained everywhere. On real text they are, but on `dialects` a low damping is worse.

With a fixed delay of k epochs the step is `step_size / (1 + k)` times the mean delta. A delayed linear recurrence is stable up to
`2 sin(π / (4k + 2))`, so the limit tends to π/2 if clients train to convergence in some direction. The text model hid this, and the image model did not.
1.5 costs 0.05 on all-stale `languages`.

## Clipping

Dividing by the square of the excess makes a delta that is 100 times too large count for a tenth of an ordinary one, and not three times one.

The first version let a group's first delta be its own median. With 5% faulty clients on `dialects`, the three dialects of one parent ended 0.11 to 0.15 worse than
with a smaller step, and one of them worse than local training, while the parent was not. Starting each group's median from the
other groups' took the worst regret from 0.175 to 0.027.

In seed 2 one slow community remained 0.034 worse than local training. I blamed negated deltas, which norms cannot reveal.

## The slow community: an oscillation

On 13 new draws of 5% faulty clients, the two worst regrets (0.059 and 0.047) were both in one slow community. The draw behind the 0.034 was not among them.
Dropping every faulty delta from the worse run made that community *worse*, 4.119 against 4.101, so the guess was wrong. Its loss after each update showed the cause:
it swung from 4.06 to 4.18 and back within nine hours, and the end of the trace sampled that swing. Faulty clients only shifted its phase. There were two faults:

- A ticket held the mass of the *working* model, but the client trains from the *served* one, which lacks the updates of up to four clients.
  Five updates from one served model could each count as fresh, and sum to 3.75 mean deltas.
- Even with the right staleness, updates from one base that arrive one by one get 1.5 (1/2 + 1/3 + ...), which passes the stability limit of 2 at five updates.
  A floor on the staleness of 0.75 of the last release's mass bounds the sum by 1.5 (1 + ln(4/3)) = 1.93, for releases of equal mass.

Both fixes make quiet groups' steps smaller, which costs under-trained small groups on real text. A lower damping recovers part of that.

## The second version of the step

Each row adds one change to the row above. These runs used a separate replay loop, with recorded groupings, that skipped the training of updates
with a balance under 0.01 and scored up to 300 clients a community. The last two columns are the worst regret with acfl's own groups.

| Change | `single` | `dialects` | `dialects-hard` | `languages` | Fashion-MNIST | Faulty `dialects`, the two bad draws | `dialects-hard`, seeds 1, 2 |
|---|---|---|---|---|---|---|---|
| First version | 4.421 | 4.156 | 4.362 | 3.428 | 85.7% | 0.059, 0.047 | 0.029, 0.033 |
| Weight by the square root of the example count | 4.418 | 4.147 | 4.345 | 3.410 | 85.7% | | |
| Gain | 4.395 | 4.146 | 4.343 | 3.404 | 85.7% | 0.025, 0.055 | 0.026, 0.024 |
| Staleness from the served model | 4.395 | 4.147 | 4.343 | 3.422 | 85.7% | 0.006, 0.019 | 0.017, 0.012 |
| Floor on the staleness | 4.396 | 4.148 | 4.345 | 3.431 | 85.5% | 0.006, 0.009 | 0.016, 0.014 |
| Subtract 1 from the staleness instead of the update's own weight; damping 1.5 | 4.395 | 4.147 | 4.350 | 3.416 | 85.7% | 0.008, 0.007 | 0.017, 0.015 |

I expected FedBuff's lead on `single` to come from step noise. A damping that grows with the absorbed mass gave 4.518, so the model was under-trained instead.
A third of that trace's updates are stale. They got almost no step, but counted in every fresh update's staleness. The gain undoes that.
Applied below 1.125, it took away the small margin of the all-stale case: on a one-parameter model whose clients converge, the error after 33 delays was 1.20 against 0.56.

What did not earn a place, each against the same rule without it:

| Attempt | Gain | Cost |
|---|---|---|
| Weight by the inverse squared norm, instead of the example count | Slightly better on `dialects-hard` (4.341) | Fashion-MNIST 0.408 to 0.416 |
| Weight proportional to the example count | `languages` 3.404 | `dialects` 4.150 |
| `clip_multiple` 1 | `dialects-hard` 4.346 | `single` 4.431, `languages` 3.447 |
| Step size 4.5, damping 6 | `single` 4.418 to 4.384, `languages` 3.411 to 3.372 | Fashion-MNIST 84.0%, and far above the limit for stale updates |
| The gain squared | `single` 4.397 to 4.389 | Fashion-MNIST 84.8%, and no bound on the sum of the coefficients |
| Serve a moving average of the working models (weight 0.6 for the newest) | None beyond 0.002. Clients train from the average, so it acts as momentum, and removes no noise. | A second blob for each group and epoch |
| Start a child between the initial model and its parent's, by the projection of their centroids | Worst regret on `dialects-hard` 0.015 to 0.026, down to 0.013 to 0.020 | Mean loss on real text 0.004 to 0.009 higher |
| Momentum: extrapolate the model by 0.8 of its last progress, whenever the coefficients have summed to 3 | **`single` 4.418 to 4.377, `languages` 3.411 to 3.361** | An update then moves the parameters in many epochs, so `acfl verify` could not tell it from one that was applied twice. Not run with all updates stale. |

Momentum is the best remaining idea. It needs a served model that is stored apart from the plain sum of the updates.

## Alignment

The cosine between a sketched, negated delta and a signature, as the 1st percentile and the median over the updates of one run with 5% faulty clients:

| Clients | `dialects`: signature | Signature minus centroid | The same, from a quarter of the delta | Fashion-MNIST: signature minus centroid |
|---|---|---|---|---|
| Honest | 0.66, 0.85 | 0.82, 0.90 | 0.38, 0.45 | -0.05, 0.18 |
| Random | -0.03, 0.00 | -0.03, 0.00 | -0.04, 0.00 | -0.04, 0.00 |
| Negated | -0.92, -0.86 | -0.93, -0.90 | -0.52, -0.45 | -0.41, -0.18 |

A fixed threshold would discount a third of the honest image updates. So the check acts only while the task's alignments show a gap above the threshold.
That is judged over all groups, because random signatures gather in one group, where they held about nine tenths of the mass.
In eight fault-free text runs, at most 2 of about 60,000 updates fell below the threshold. A gap up to 12 instead of 8 switched the check off on a 128-token vocabulary.

By itself the check lowers the mean loss with 5% faulty clients by 0.003 on `dialects`, and by 0.009 on `languages-topical`.
On a fully loaded machine, where parsing an F32 update of 50,000 parameters took 20 to 24 µs, sketching all of it took 72 µs and a quarter 25 µs. The cosines take another 7 µs.

## Result

`acfl simulate --in-process --seed 1`, with acfl's own groups. The last four rows are from before the change of the signature scales.

| Workload | First version | Second version |
|---|---|---|
| `dialects` | 4.147 | 4.135 |
| `dialects`, 5% faulty clients | 4.155 | 4.138 |
| `dialects-hard` | 4.354 | 4.339 |
| `languages` | 3.386 | 3.372 |
| `languages-topical` | 3.449 | 3.441 |
| `single` | 4.421 | 4.395 |
| `dialects`, all stale | 4.196 | 4.191 |
| Fashion-MNIST | 0.410, 85.4% | 0.415, 85.4% |
| Fashion-MNIST, all stale | 0.659, 76.9% | 0.660, 76.7% |

FedBuff still leads on `single` by 0.013. On `dialects-hard` with seeds 1 to 3 the worst regret is 0.040, 0.016 and 0.042, against 0.074, 0.101 and 0.060 for IFCA's better setting.
IFCA's figure with seed 1 was 0.029 under the first version. It shares the step rule, and I did not trace why it rose.
Both of acfl's higher figures belong to a slow community that was split off only after 31 to 32 hours. With a split after 12 to 23 hours the same communities ended about 0.025 to 0.035 lower.
