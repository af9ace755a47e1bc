# One criterion for splits and merges

## Problem

A split needed both a [benefit](split-benefit.md) of 20 and a [predicted loss gain](group-cost.md) near `group_cost`. Both measured the same separation, with two error models and three settings.

## Choice

For a small side, a benefit of 20 means `d² / 2 ≥ 4.8 + 20 / √m`: chance plus an error. So the predicted gain is now net of chance, `0.1 (d² - c²) / 2`, and each decision compares a lower bound of it with the cost.
A cost of 0 still splits no noise. For the four larger topics of [the earlier table](group-cost.md), this term at the larger deviation gives 0.28, 0.17, 0.13 and 0, against the measured 0.36, 0.13, 0.10 and 0.03. It gave 0.05 to 0.08.

Figures are from replays of signatures, seed 1.

| Error model | Result |
|---|---|
| Additive, `8.5 / √m` | The recorded workloads are unchanged, but a large fleet splits off small topics |
| A factor `exp(-k √(2 / m))` | With the design effect it excludes small languages among topics: one variant lost Galician |
| `d / (1 + k / √(2m))` (chosen) | The thresholds of small sides equal the former ones within 2%, and the same communities are recovered on 12 workloads |

Deleted: `split_benefit`, `merge_benefit`, the first test size of a pending split, and the separate merge cost of a large fleet.
Added: two error counts, the search's set sizes, and a chance gain that rises with the shift, since halves of a Fashion-MNIST rotation reach a separation of 3.2 to 3.4. So there are about as many constants as before.
The design effect's exponent is 5 instead of 6, which keeps `languages-topical` at 29 groups.

## Norwegian

The mean adjusted Rand index of 12 client orders is 0.55, and was 0.51; its standard error is 0.025.
The gain comes from splitting a region once it grows by less than a tenth in 2 minutes. It used to wait for hours, while its distinct parts were split off. Without that the index is 0.50.

| Attempt, 6 to 8 orders | Index |
|---|---|
| 1.3 or 0.8 standard errors instead of 2, in a draft with 0.54 | 0.51, 0.47. At 1.3, Fashion-MNIST has 9 groups |
| Another ridge, prior or quadratic rule; more starts, in a draft with 0.56 | 0.52 to 0.56 |
| Relabeling all groups together, from the final partitions | At most 0.02 more |

Signatures are the limit. The search finds Trøndelag beside the north at a separation of about 3.0, and south and west have 2.7 even under their true labels. Fashion-MNIST's noise has more.

With training, on one node at commit `dfef7f9`, seeds 1 and 2 end at 5.057 and 5.071. That is 82 and 77% of the true regions' gain over the same seeds' FedAdam, and was 70 and 67%.
Their indexes are 0.66 and 0.49, against 0.65 and 0.43 before, so most of that probably comes from the changes to training and routing.

## Topical languages

The worst gap is Estonian's, 0.35, although it has its own group from hour 10: it is a matter of training. European Portuguese has 0.31, and no group.
Its separation under true labels is 2.8 to 2.9, with other ridges, scales, or the other languages' covariance too. That is below chance for a small side.
