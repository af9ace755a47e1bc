# The changes to lag, drift and sizes on the recorded workloads

Each run is `acfl simulate --in-process --workload DIR --central FILE --seed N`, once. The new code is that with [group sizes](group-sizes.md) and the centroid's reset,
before a group could reclaim its clients and before the head's lead. Seed 2 was repeated after those and the repairs of their regressions: its mean gaps changed by at most 0.0005, and no count of recovered communities.

| Workload | Seed | Mean gap, 0.4.0 | Now | Recovered, 0.4.0 | Now | Worst rise now |
|---|---|---|---|---|---|---|
| `dialects` | 1 | 0.0336 | 0.0349 | 30 | 30 | 0.007 |
| `dialects` | 2 | 0.0350 | 0.0353 | 30 | 30 | 0.008 |
| `dialects` | 3 | 0.0333 | 0.0352 | 30 | 30 | 0.012 |
| `dialects-hard` | 1 | 0.0455 | 0.0458 | 30 | 30 | 0.016 |
| `dialects-hard` | 2 | 0.0450 | 0.0451 | 29 | 30 | 0.007 |
| `dialects-hard` | 3 | 0.0456 | 0.0465 | 30 | 30 | 0.013 |
| `nightly-dialects` | 1 | 0.0522 | 0.0528 | 30 | 30 | 0.025 |
| `nightly-dialects` | 2 | 0.0533 | 0.0520 | 30 | 30 | 0.027 |
| `nightly-dialects` | 3 | 0.0532 | 0.0531 | 30 | 30 | 0.016 |
| `single` | 1 | 0.0028 | 0.0031 | 1 | 1 | 0.000 |
| `single` | 2 | 0.0034 | 0.0037 | 1 | 1 | 0.002 |
| `single` | 3 | 0.0031 | 0.0031 | 1 | 1 | 0.001 |
| `languages` | 1 | 0.0556 | 0.0572 | 17 | 17 | 0.008 |
| `languages` | 2 | 0.0545 | 0.0536 | 17 | 17 | 0.010 |
| `languages` | 3 | 0.0553 | 0.0578 | 17 | 17 | 0.014 |
| `languages-topical` | 1 | 0.0983 | 0.0970 | 16 | 16 | 0.034 |
| `languages-topical` | 2 | 0.0945 | **0.1025** | 16 | 16 | 0.019 |
| `languages-topical` | 3 | 0.1007 | 0.0993 | 16 | 16 | 0.014 |

`single` ends with one group in each run. The run in bold misses the aim of at most 0.005 more. Three communities of 60 clients lose 0.02 to 0.04 in it, and the cause was not examined; the other two seeds gain 0.001.

A generated mixture of 200 communities, with 40 dialects of 16 clients, recovers all 200 with both versions, and no community's loss differs by over 0.045. So it does not reproduce the report of such a community at 0.30 above its true group's loss (R3.12). The true groups were not run.

## After the bounded wait and the shorter repeated trials

`scripts/run_workload_matrix.py --unchecked-shares 0`, with the learning code of `7faa1904`. No run had a swap of IDs, which was removed later. One was repeated after that, at `1f60495b`, with identical events and gap.

| Workload | Mean gap, seeds 1/2/3 | 0.4.0 | Recovered | 0.4.0 | Worst rise |
|---|---|---|---|---|---|
| `dialects` | 0.0338/0.0349/0.0349 | 0.0336/0.0350/0.0333 | 30/30/30 | 30/30/30 | 0.012 |
| `dialects-hard` | 0.0470/0.0459/0.0468 | 0.0455/0.0450/0.0456 | 30/29/30 | 30/29/30 | 0.019 |
| `nightly-dialects` | 0.0535/0.0522/0.0524 | 0.0522/0.0533/0.0532 | 30/30/30 | 30/30/30 | 0.013 |
| `single`, in one group | 0.0036/0.0042/0.0033 | 0.0028/0.0034/0.0031 | 1/1/1 | 1/1/1 | 0.002 |
| `languages` | 0.0557/0.0528/0.0583 | 0.0556/0.0545/0.0553 | 17/17/17 | 17/17/17 | 0.011 |
| `languages-topical` | 0.0955/0.0980/0.0975 | 0.0983/0.0945/0.1007 | 16/16/16 | 16/16/16 | 0.019 |

All 18 are within 0.005. **The earlier miss was noise.** These are eight seeds of `languages-topical`:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.0983 | 0.0945 | 0.1007 | 0.0961 | 0.0921 | 0.0969 | 0.0954 | 0.0878 |
| Now | 0.0955 | 0.0980 | 0.0975 | 0.0968 | 0.0930 | 0.0957 | 0.0990 | 0.0887 |

The mean difference is +0.0003, with a standard error of 0.0009, and each pair recovers equally many communities (13 with seed 8). British English and European Portuguese have 60 clients and no group.
They lose 0.04 with seed 2 and gain 0.04 and 0.06 with seed 3. Nothing was tuned to these runs.

A generated nightly mixture is 0.001 above 0.3.1, and two others are 0.001 and 0.002 below, so none shows its lead on the recorded ones (K29). `TestNightlyMixtureIsNoWorseThanInAnEarlierRelease` keeps the first within 0.005.

## After the fixes of a child's model

All 21 runs, with nightly `languages`, were made at `d8f52819`. The 18 of the table above have exactly its mean gaps, recovered counts and worst rise, and were identical once more at `fce1d56b` (seeds 1 and 2) or `0459ed31` (seed 3).
Eight runs of 0.4.0 were repeated too, and gave its recorded figures. Nightly `languages` has 0.1641, 0.1526 and 0.1586, against 0.163, 0.161 and 0.156 with 0.4.0, and a worst rise of 0.023.
