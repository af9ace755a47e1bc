# Model quality at the release of 0.4.0

[Results](../docs/results.md) has the tables. This entry has the comparisons with the limits, and the runs that the page omits.
The runs used `c469d591` or `9c156dac`, on one Xeon core each.

## What was repeated

- All 21 reports of the recorded workloads equal those of `609dede8` in every field but the speed. One was repeated at `748ca3ee`, with the same scores.
- The simulator is deterministic, so 0.3.1's column is that of [the matrix](deployed-loss-matrix.md). Two of its runs were repeated, and agree.
- The first version ran all 21. It has no `--central`, so its gaps were computed from its reports' losses. It recovers 28 to 30 dialects and 15 to 17 languages, and its worst gap is 3.3.
- The neural runs share one prepared dataset. Seed 1 of 0.3.1 is [an earlier run](bugs/worse-than-initial-model.md#the-neural-benchmark) on it. A run of 0.4.0 took 55 CPU minutes, so no other case was repeated.

## The limits

| Limit | Result |
|---|---|
| A rise of at most 0.10 | Met in 35 runs: 0.050 |
| An excess of at most 0.05 | **Missed** once: 0.0504 on `languages-topical`, seed 1, [mostly from one client](bugs/worse-than-initial-model.md#catalan). The other 34 have at most 0.015 |
| A mean gap at most 0.005 above 0.3.1's | **Missed** in 3 of 35: nightly `languages`, seed 1, by 0.007; `languages-topical`, seeds 2 and 3, by 0.007 |
| As many recovered communities | One fewer on `dialects-hard`, seed 2, and on `languages-topical`, seed 1, with 40% reporters |
| A neural rise of at most 0.15, and a loss at most 0.02 above 0.3.1's | Met: 0.059; +0.002, -0.010, +0.016 |
| Personal vocabularies end in at most 2 groups, and settle | Met in 12 runs of [Strong, Long texts, Small and Few reporters](calibrated-predictions.md): 1/1/2, 1/1/2, 1/2/1 and 1/1/1 groups |
| A tenfold fleet trains in a third of its rounds, within 0.01 | Met with seed 1: `dialects` 15% and -0.005, `languages` 22% and +0.006 |

Fashion-MNIST ends 0.2 points below 0.3.1 with each seed. The cause was not isolated. The faulty group's figures equal 0.3.1's within 0.001.

## Fewer reporters

Seed 1, with 0.3.1 in parentheses.

| Workload | Mean gap, 40% | Mean gap, none | Worst rise | Worst excess |
|---|---|---|---|---|
| `dialects` | 0.043 (0.057) | 0.047 (0.043) | 0.014 | 0.005 |
| `dialects-hard` | 0.048 (0.065) | 0.055 (0.054) | 0.009 | 0.007 |
| `single` | 0.003 (0.004) | 0.004 (0.003) | 0.003 | 0.000 |
| `languages` | 0.063 (0.082) | 0.077 (0.075) | 0.027 | 0.000 |
| `languages-topical` | 0.111 (0.141) | 0.117 (0.125) | 0.034 | 0.013 |
| `dialects`, nightly | 0.064 (0.069) | 0.067 (0.063) | 0.023 | 0.008 |
| `languages`, nightly | 0.178 (0.187) | 0.182 (0.181) | 0.029 | 0.000 |

With 40%, the worst gap of nightly `languages` is 0.54, against 0.44.

## Dead code

A reachability analysis and a list of all unread fields found one unused method in `internal/learn`, and one that only tests call. A search for duplicates found only the wrappers of the kernels.
The pins, retained models, substitutes and comparisons that [the registry](model-registry.md) replaced were already gone. So the package shrank by only about 30 lines.
