# The cost of the fixes

`acfl bench --nodes 3 --secure --rate 667 --duration 20s` on an otherwise idle 32-core AMD EPYC, alternately with f8c3822 (0.3.0) and fa98730.
Three nodes are the worst case of the further payload fragment. Every run verified, and refused nothing.

| | 0.3.0 | fa98730 |
|---|---|---|
| p50, ms | 10.9, 11.3, 11.3 | 11.7, 11.3, 12.1 |
| p99, ms | 21.6, 18.9, 22.1 | 20.1, 22.5, 31.2 |
| Processor time, s | 134.0, 121.4, 125.5 | 130.6, 131.0, 131.2 |

The median processor time is 4% higher, within the range of 0.3.0's runs. Named tasks, larger models and 12 nodes were not timed.

## Without the reuse of log files

The same method, later and with 9a2247d:

| | 0.3.0 | 9a2247d |
|---|---|---|
| p50, ms | 12.5, 12.5, 11.6 | 12.9, 13.2, 12.3 |
| p99, ms | 26.1, 21.4, 20.7 | 26.8, 23.4, 30.3 |
| Processor time, s | 144.5, 133.8, 141.1 | 141.9, 143.5, 142.3 |

The median p99 is 5 ms higher, and the median p50 0.4 ms.

## With the weight of opposing updates

The same method with e521ab7, whose upload path has two more dot products:

| | 0.3.0 | e521ab7 |
|---|---|---|
| p50, ms | 12.4, 11.3, 12.7 | 12.0, 12.6, 12.6 |
| p99, ms | 26.1, 21.2, 23.3 | 22.4, 22.7, 21.1 |
| Processor time, s | 149.4, 136.3, 134.3 | 146.7, 139.0, 143.3 |
| Groups after 25 s, of 30 communities | 31, 32, 34 | 33, 39, 35 |

The median processor time is 5% higher, within the range of 0.3.0's runs. The latencies do not differ.

## Without that weight, and with resent fragments

The same method with d442c74:

| | 0.3.0 | d442c74 |
|---|---|---|
| p50, ms | 12.7, 11.9, 10.8 | 13.1, 11.3, 11.5 |
| p99, ms | 26.0, 19.1, 18.6 | 23.6, 20.0, 18.8 |
| Processor time, s | 135.7, 124.3, 124.0 | 138.4, 135.6, 129.2 |

The median processor time is 9% higher. It was higher in all four comparisons, by 1% to 9%.

## With the budget of anonymous connections, sketches and the WAL marker

The same method with 9a55280:

| | 0.3.0 | 9a55280 |
|---|---|---|
| p50, ms | 12.3, 10.8, 10.9 | 12.4, 11.5, 12.8 |
| p99, ms | 21.1, 17.5, 19.3 | 20.6, 19.6, 39.4 |
| Processor time, s | 141.8, 131.5, 126.4 | 137.7, 134.3, 135.4 |

The median processor time is 3% higher. At 613fd02, before the marker, it was 7% higher, and the median p99 20.6 ms against 17.8.

## With the check of peers' certificates and the tracked signatures

The same method with 806dd81:

| | 0.3.0 | 806dd81 |
|---|---|---|
| p50, ms | 12.3, 11.3, 11.6 | 13.4, 12.9, 13.8 |
| p99, ms | 24.2, 24.6, 21.1 | 56.6, 36.4, 24.6 |
| Processor time, s | 143.5, 131.6, 136.3 | 143.3, 151.8, 151.6 |

The median processor time is 11% higher, and the median p99 12 ms. No check-in took over 250 ms. The cause was not isolated.

## The release

The same method with 8fe0851:

| | 0.3.0 | 8fe0851 |
|---|---|---|
| p50, ms | 12.0, 10.8, 11.2 | 12.1, 12.4, 12.1 |
| p99, ms | 24.3, 20.9, 18.8 | 21.2, 21.2, 20.1 |
| Processor time, s | 139.7, 123.9, 130.2 | 129.5, 134.1, 141.2 |

The median processor time is 3% higher, within the range of 0.3.0's runs, and the median p50 0.9 ms. The higher p99 of 806dd81 did not repeat.

## Learning

Before the fixes, the table of docs/results.md was:

| Workload | Communities | Groups | Recovered | Mean gap | Worst gap | Worst rise | Worst excess |
|---|---|---|---|---|---|---|---|
| `dialects` | 30 | 30, 30, 30 | 30, 30, 30 | 0.035, 0.036, 0.036 | 0.070, 0.080, 0.076 | 0.09, 0.04, 0.06 | 0.07, 0.02, 0.04 |
| `dialects-hard` | 30 | 30, 30, 30 | 30, 30, 30 | 0.048, 0.046, 0.047 | 0.113, 0.100, 0.102 | 0.14, 0.07, 0.10 | 0.11, 0.03, 0.09 |
| `single` | 1 | 1, 1, 1 | 1, 1, 1 | 0.002, 0.003, 0.003 | 0.002, 0.003, 0.003 | 0.00, 0.01, 0.01 | 0.00, 0.00, 0.00 |
| `languages` | 19 | 17, 17, 18 | 17, 17, 17 | 0.057, 0.054, 0.053 | 0.233, 0.238, 0.191 | 0.33, 0.02, 0.03 | 0.00, 0.00, 0.00 |
| `languages-topical` | 19 | 31, 31, 29 | 16, 15, 16 | 0.103, 0.097, 0.098 | 0.328, 0.367, 0.332 | 0.15, 0.13, 0.08 | 0.01, 0.00, 0.00 |
| `dialects`, nightly | 30 | 30, 30, 30 | 30, 30, 30 | 0.054, 0.052, 0.053 | 0.116, 0.100, 0.114 | 0.08, 0.06, 0.03 | 0.05, 0.06, 0.03 |
| `languages`, nightly | 19 | 17, 17, 18 | 17, 17, 17 | 0.159, 0.158, 0.158 | 0.412, 0.387, 0.391 | 0.02, 0.08, 0.01 | 0.00, 0.00, 0.00 |

At d442c74:

| Workload | Communities | Groups | Recovered | Mean gap | Worst community's gap | Worst rise | Worst excess |
|---|---|---|---|---|---|---|---|
| `dialects` | 30 | 30, 30, 30 | 30, 30, 30 | 0.035, 0.036, 0.034 | 0.076, 0.074, 0.070 | 0.03, 0.03, 0.05 | 0.01, 0.02, 0.04 |
| `dialects-hard` | 30 | 30, 30, 30 | 30, 30, 30 | 0.048, 0.046, 0.048 | 0.103, 0.122, 0.133 | 0.06, 0.07, 0.07 | 0.06, 0.05, 0.07 |
| `single` | 1 | 1, 1, 1 | 1, 1, 1 | 0.003, 0.003, 0.003 | 0.003, 0.003, 0.003 | 0.01, 0.00, 0.01 | 0.00, 0.00, 0.00 |
| `languages` | 19 | 17, 17, 18 | 17, 17, 17 | 0.056, 0.051, 0.053 | 0.264, 0.208, 0.201 | 0.33, 0.02, 0.02 | 0.00, 0.00, 0.00 |
| `languages-topical` | 19 | 29, 32, 31 | 16, 16, 16 | 0.101, 0.100, 0.097 | 0.352, 0.381, 0.344 | 0.08, 0.11, 0.15 | 0.01, 0.00, 0.00 |
| `dialects`, nightly | 30 | 30, 30, 30 | 30, 30, 30 | 0.054, 0.053, 0.054 | 0.108, 0.110, 0.112 | 0.05, 0.05, 0.03 | 0.04, 0.04, 0.04 |
| `languages`, nightly | 19 | 17, 17, 18 | 17, 17, 17 | 0.161, 0.158, 0.153 | 0.404, 0.404, 0.389 | 0.02, 0.04, 0.02 | 0.00, 0.00, 0.01 |

No run recovers fewer communities. A mean gap changes by at most 0.005, and a worst gap rises by at most 0.031.

Without loss reports (`--unchecked-share 1`, seed 1), 0.3.0 and then d442c74:

| Workload | Communities | Groups | Recovered | Mean gap | Worst gap | Worst rise | Worst excess |
|---|---|---|---|---|---|---|---|
| `dialects` | 30 | 30, 30 | 30, 30 | 0.043, 0.043 | 0.126, 0.122 | 0.08, 0.08 | 0.08, 0.07 |
| `dialects-hard` | 30 | 30, 30 | 30, 30 | 0.054, 0.054 | 0.101, 0.114 | 0.11, 0.11 | 0.12, 0.12 |
| `single` | 1 | 1, 1 | 1, 1 | 0.004, 0.003 | 0.004, 0.003 | 0.01, 0.01 | 0.00, 0.00 |
| `languages` | 19 | 17, 17 | 17, 17 | 0.075, 0.074 | 0.265, 0.260 | 0.76, 0.91 | 0.86, 0.84 |
| `languages-topical` | 19 | 29, 29 | 16, 16 | 0.131, 0.131 | 0.348, 0.350 | 0.17, 0.16 | 0.00, 0.00 |
| `dialects`, nightly | 30 | 30, 30 | 30, 30 | 0.063, 0.062 | 0.144, 0.147 | 0.08, 0.08 | 0.09, 0.10 |
| `languages`, nightly | 19 | 17, 17 | 17, 17 | 0.180, 0.181 | 0.424, 0.426 | 1.22, 1.30 | 1.22, 1.30 |

### With `min_group_clients` 5

docs/results.md has 8bd7d99. Against d442c74, no run with reports recovers fewer communities. A mean gap rises by at most 0.002, a worst excess by 0.035, and a worst rise by 0.12.
Without loss reports, seed 1:

| Workload | Communities | Groups | Recovered | Mean gap | Worst community's gap | Worst rise | Worst excess |
|---|---|---|---|---|---|---|---|
| `dialects` | 30 | 30 | 30 | 0.043 | 0.121 | 0.10 | 0.09 |
| `dialects-hard` | 30 | 30 | 30 | 0.054 | 0.099 | 0.10 | 0.12 |
| `single` | 1 | 1 | 1 | 0.003 | 0.003 | 0.01 | 0.00 |
| `languages` | 19 | 18 | 17 | 0.075 | 0.248 | 0.91 | 0.67 |
| `languages-topical` | 19 | 33 | 15 | 0.125 | 0.350 | 0.16 | 0.00 |
| `dialects`, nightly | 30 | 30 | 30 | 0.063 | 0.147 | 0.09 | 0.10 |
| `languages`, nightly | 19 | 18 | 17 | 0.181 | 0.422 | 1.25 | 1.25 |

Without reports, `languages-topical` recovers 15 in 2 of 5 seeds, and eebbc11 16 in all 5. The language that no longer counts as recovered, Italian or French, has a gap of 0.00 or 0.01,
so topics have probably taken some of its clients. The mean gap is lower in all 5. The change stays, because the [old bug](bugs/foreign-clients.md) served a community worse than local training.

At 77a65a3, all 28 runs, with and without reports, gave the same figures as at 8bd7d99.
