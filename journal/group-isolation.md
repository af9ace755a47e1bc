# Isolation between groups

## Problem

A group copied the movement of the other groups' models, was pulled toward them, took their step size, and averaged their models into its base.
`benchmarks/isolation`, seed 1, largest rise of another community's loss in nats:

| Deltas of the largest group | 0.2.0 | Now |
|---|---|---|
| Honest; times 10 | 0.002 | 0.002 |
| Times 1e5 | 36.2 | 0.002 |
| Negated | 34.4 | 0.002 |
| Reversed | 26.4 | 0.002 |

A group that trains steadily toward a wrong optimum looks healthy, so no test of the source suffices. Only the receiver's own deltas can tell.
They define a target, and the receiver moves along a borrowed direction by at most twice the target's projection on it. For a quadratic loss with the assumed curvature, that cannot raise the loss.

## Cost

Mean / worst gap, in process, seed 1, with clients that report no losses. The pooled step size and the bases changed in the same step.

| Workload | 0.2.0 | With the aggregator | Also isolated |
|---|---|---|---|
| `dialects` | 0.043 / 0.114 | 0.044 / 0.114 | 0.043 / 0.119 |
| `dialects-hard` | 0.055 / 0.118 | | 0.059 / 0.115 |
| `single` | 0.003 | | 0.003 |
| `languages` | 0.076 / 0.306 | 0.074 / 0.292 | 0.080 / 0.272 |
| `languages-topical` | 0.132 / 0.368 | | 0.144 / 0.372 |
| `dialects`, nightly | 0.060 / 0.128 | 0.060 / 0.126 | 0.068 / 0.166 |
| `languages`, nightly | 0.179 / 0.396 | 0.186 / 0.401 | 0.187 / 0.392 |

The aim was a cost of at most 0.01. The topical mean and the worst nightly dialect miss it. Stale groups lose most: they have few rounds in which to confirm a direction.

## Variants

| Variant | `dialects`, nightly | Isolation tests of the engine |
|---|---|---|
| Chosen | 0.068 / 0.166 | Pass |
| Only the sign of the projection | 0.060 / 0.135 | Not run |
| The target at 4 times the step size | 0.062 / 0.151 | A loss rises from 0.34 to 1.15 |
| That, only where the moments are concentrated (with the release check) | 0.064 / 0.167, against 0.068 / 0.142 | 0.028 to 0.064 |
| The prior takes 8 projections, the model 2 | 0.067 / 0.161 | Not run |
| A tenth of the moment floor in the projection | 0.067 / 0.167 | Pass |
| The latest movement apart from the rejected remainder, with one more stored model | 0.070 / 0.170 | 0.054 to 0.076 |

I expected the last one to win. Retrying the rejected remainder turned out to be useful.
The larger multiples were harmless on the language model, but not on a quadratic with equal curvatures, so the safe one is the default.

## Groups too small to release

A prediction that ignores the group's data would follow a faulty relative. So the group's updates select the share of each move, rounded down to a power of 2; no delta enters the model.
A dialect of 4 clients (`-seed 3 -dialect-size 4`) starts at 4.341, where 0.2.0's rule leaves it.

| Step size of the target | Final loss | Rises above 0.02 of such a group, in 90 histories |
|---|---|---|
| The `step_size` setting | 4.293 | Not run |
| Half of the task's (chosen) | 4.078 | 0 |
| The task's | 3.972 | 2 |

At first any group without enough clients followed the prediction. A share of 1 then erased the updates that it had released earlier, so only a group without a release does.
One of the 90 histories has a rise of 0.13 in an ordinary group, whose own step size had grown to 18 at a client rate of 0.3.
