# Balance, step size and clipping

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

In seed 2 one slow community remains 0.034 worse than local training; the oracle is only 0.017 better than local there. I did not trace the cause. Norms cannot
reveal a negated delta. An untried remedy is to sketch the delta at the ingress, and check its sign against the signature's residual.
