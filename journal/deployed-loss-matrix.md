# The deployed loss on every workload

## Question

Do the registry and the device rule keep each community's deployed loss within 0.10 of its earlier best and 0.05 of the initial model's,
at a mean gap of at most 0.005 more than that of 0.3.1? Every run is in process, and ran once.

```sh
python3 scripts/run_workload_matrix.py --acfl acfl-0.3.1 WORKLOADS old
python3 scripts/run_workload_matrix.py --baseline old WORKLOADS new
python3 scripts/run_workload_matrix.py WORKLOADS merges -- --wrong-merges 5
python3 scripts/run_workload_matrix.py WORKLOADS absence -- --absence-days 14 --epoch-seconds 900
```

## Result

| Reporters | Worst rise (0.3.1) | Worst excess (0.3.1) | Change of the mean gap: mean, worst |
|---|---|---|---|
| All | 0.063 (0.252) | 0.031 (0.086) | +0.0008, +0.0060 |
| 40% | 0.064 (0.631) | 0.028 (0.631) | -0.0160, -0.0011 |
| None | 0.063 (1.822) | 0.046 (1.822) | +0.0011, +0.0042 |

- Rise and excess are within their limits in all 63 runs.
- **One gap misses:** nightly `languages`, seed 1, with all reporting. Czech, Spanish and Dutch end 0.02 to 0.05 higher. Seeds 2 and 3 have -0.003 and 0.000.
- **One run recovers fewer communities:** `languages-topical`, seed 1, with 40%. Danish is not recovered, although its gap is 0.08 lower. Seed 3 recovers one more.
- Without reports, `dialects`, its nightly copy and `languages` are 0.003 to 0.004 worse with every seed. The cause was not isolated.
- With 40%, the worst community of `dialects` has a gap of 0.21 to 0.24 instead of 0.17 to 0.18.
- On 0.3.1, 40% of reporters were worse than none. They are now better, since a deciding client trains from the candidate without reporting.

The first calibration of predicted gains recovered only 26 communities of `dialects-hard` with 40%; [that entry](calibrated-predictions.md) has the fix.

## Every run

Commit `79792cf5`, with 0.3.1 (`823a1fb`) in parentheses. That release scores the served model. Gap is the mean over communities, and Worst the largest.

| Workload | Seed | Reporters | Groups | Recovered | Gap | Worst | Rise | Excess | Missed |
|---|---|---|---|---|---|---|---|---|---|
| dialects | 1 | 100% | 30 (30) | 30 (30) | 0.0351 (0.0346) | 0.080 (0.071) | 0.009 (0.042) | 0.010 (0.021) |  |
| dialects-hard | 1 | 100% | 30 (30) | 30 (30) | 0.0474 (0.0470) | 0.113 (0.111) | 0.025 (0.108) | 0.023 (0.086) |  |
| dialects-nightly | 1 | 100% | 30 (30) | 30 (30) | 0.0534 (0.0526) | 0.111 (0.108) | 0.033 (0.046) | 0.031 (0.038) |  |
| languages | 1 | 100% | 18 (18) | 17 (17) | 0.0550 (0.0546) | 0.209 (0.246) | 0.012 (0.252) | 0.000 (0.000) |  |
| languages-nightly | 1 | 100% | 18 (18) | 17 (17) | 0.1617 (0.1558) | 0.412 (0.397) | 0.008 (0.048) | 0.001 (0.001) | gap |
| languages-topical | 1 | 100% | 32 (33) | 16 (16) | 0.0976 (0.0940) | 0.310 (0.308) | 0.063 (0.079) | 0.000 (0.008) |  |
| single | 1 | 100% | 1 (1) | 1 (1) | 0.0029 (0.0027) | 0.003 (0.003) | 0.005 (0.005) | 0.000 (0.000) |  |
| dialects | 1 | 40% | 30 (30) | 30 (30) | 0.0457 (0.0566) | 0.236 (0.169) | 0.011 (0.021) | 0.007 (0.024) |  |
| dialects-hard | 1 | 40% | 30 (30) | 30 (30) | 0.0488 (0.0652) | 0.114 (0.128) | 0.032 (0.049) | 0.014 (0.045) |  |
| dialects-nightly | 1 | 40% | 30 (30) | 30 (30) | 0.0607 (0.0693) | 0.245 (0.180) | 0.028 (0.056) | 0.028 (0.053) |  |
| languages | 1 | 40% | 18 (18) | 17 (17) | 0.0595 (0.0816) | 0.237 (0.277) | 0.045 (0.322) | 0.000 (0.000) |  |
| languages-nightly | 1 | 40% | 18 (18) | 17 (17) | 0.1720 (0.1872) | 0.448 (0.438) | 0.006 (0.590) | 0.000 (0.590) |  |
| languages-topical | 1 | 40% | 32 (32) | 15 (16) | 0.1097 (0.1405) | 0.347 (0.521) | 0.064 (0.159) | 0.007 (0.000) | recovered |
| single | 1 | 40% | 1 (1) | 1 (1) | 0.0026 (0.0042) | 0.003 (0.004) | 0.002 (0.002) | 0.000 (0.000) |  |
| dialects | 1 | 0% | 30 (30) | 30 (30) | 0.0468 (0.0433) | 0.129 (0.121) | 0.025 (0.100) | 0.008 (0.091) |  |
| dialects-hard | 1 | 0% | 30 (30) | 30 (30) | 0.0560 (0.0536) | 0.119 (0.099) | 0.035 (0.104) | 0.016 (0.121) |  |
| dialects-nightly | 1 | 0% | 30 (30) | 30 (30) | 0.0659 (0.0627) | 0.148 (0.147) | 0.048 (0.090) | 0.026 (0.099) |  |
| languages | 1 | 0% | 18 (18) | 17 (17) | 0.0782 (0.0746) | 0.245 (0.248) | 0.052 (0.914) | 0.000 (0.670) |  |
| languages-nightly | 1 | 0% | 18 (18) | 17 (17) | 0.1812 (0.1809) | 0.424 (0.422) | 0.038 (1.247) | 0.000 (1.247) |  |
| languages-topical | 1 | 0% | 33 (33) | 15 (15) | 0.1187 (0.1246) | 0.341 (0.350) | 0.058 (0.161) | 0.000 (0.000) |  |
| single | 1 | 0% | 1 (1) | 1 (1) | 0.0039 (0.0034) | 0.004 (0.003) | 0.006 (0.006) | 0.000 (0.000) |  |
| dialects | 2 | 100% | 30 (30) | 30 (30) | 0.0352 (0.0349) | 0.072 (0.078) | 0.012 (0.150) | 0.016 (0.018) |  |
| dialects-hard | 2 | 100% | 30 (30) | 30 (30) | 0.0458 (0.0475) | 0.104 (0.123) | 0.020 (0.080) | 0.011 (0.083) |  |
| dialects-nightly | 2 | 100% | 30 (30) | 30 (30) | 0.0548 (0.0526) | 0.112 (0.113) | 0.022 (0.060) | 0.018 (0.060) |  |
| languages | 2 | 100% | 18 (17) | 17 (17) | 0.0528 (0.0529) | 0.203 (0.207) | 0.012 (0.021) | 0.000 (0.000) |  |
| languages-nightly | 2 | 100% | 18 (18) | 17 (17) | 0.1534 (0.1565) | 0.393 (0.385) | 0.016 (0.023) | 0.000 (0.000) |  |
| languages-topical | 2 | 100% | 32 (34) | 16 (16) | 0.0901 (0.0878) | 0.309 (0.308) | 0.052 (0.117) | 0.000 (0.000) |  |
| single | 2 | 100% | 1 (1) | 1 (1) | 0.0031 (0.0029) | 0.003 (0.003) | 0.005 (0.005) | 0.000 (0.000) |  |
| dialects | 2 | 40% | 30 (30) | 30 (30) | 0.0468 (0.0584) | 0.213 (0.176) | 0.012 (0.064) | 0.015 (0.018) |  |
| dialects-hard | 2 | 40% | 30 (30) | 30 (30) | 0.0465 (0.0640) | 0.109 (0.122) | 0.028 (0.070) | 0.015 (0.053) |  |
| dialects-nightly | 2 | 40% | 30 (30) | 30 (30) | 0.0626 (0.0737) | 0.236 (0.251) | 0.026 (0.045) | 0.020 (0.045) |  |
| languages | 2 | 40% | 17 (17) | 17 (17) | 0.0610 (0.0785) | 0.241 (0.288) | 0.008 (0.025) | 0.000 (0.000) |  |
| languages-nightly | 2 | 40% | 18 (18) | 17 (17) | 0.1668 (0.1911) | 0.425 (0.615) | 0.010 (0.551) | 0.000 (0.551) |  |
| languages-topical | 2 | 40% | 31 (34) | 16 (16) | 0.1056 (0.1420) | 0.350 (0.435) | 0.057 (0.183) | 0.000 (0.000) |  |
| single | 2 | 40% | 1 (1) | 1 (1) | 0.0027 (0.0037) | 0.003 (0.004) | 0.003 (0.002) | 0.000 (0.000) |  |
| dialects | 2 | 0% | 30 (30) | 30 (30) | 0.0476 (0.0444) | 0.136 (0.134) | 0.023 (0.085) | 0.013 (0.076) |  |
| dialects-hard | 2 | 0% | 30 (30) | 30 (30) | 0.0536 (0.0524) | 0.100 (0.097) | 0.049 (0.102) | 0.030 (0.107) |  |
| dialects-nightly | 2 | 0% | 30 (30) | 30 (30) | 0.0669 (0.0626) | 0.144 (0.143) | 0.049 (0.077) | 0.020 (0.093) |  |
| languages | 2 | 0% | 17 (17) | 17 (17) | 0.0757 (0.0729) | 0.232 (0.232) | 0.051 (0.515) | 0.000 (0.515) |  |
| languages-nightly | 2 | 0% | 18 (18) | 17 (17) | 0.1753 (0.1743) | 0.400 (0.412) | 0.046 (1.822) | 0.000 (1.822) |  |
| languages-topical | 2 | 0% | 30 (30) | 16 (16) | 0.1192 (0.1260) | 0.322 (0.365) | 0.063 (0.149) | 0.046 (0.555) |  |
| single | 2 | 0% | 1 (1) | 1 (1) | 0.0039 (0.0034) | 0.004 (0.003) | 0.007 (0.007) | 0.000 (0.000) |  |
| dialects | 3 | 100% | 30 (30) | 30 (30) | 0.0344 (0.0344) | 0.069 (0.072) | 0.013 (0.040) | 0.004 (0.038) |  |
| dialects-hard | 3 | 100% | 30 (30) | 30 (30) | 0.0457 (0.0462) | 0.094 (0.101) | 0.032 (0.066) | 0.025 (0.066) |  |
| dialects-nightly | 3 | 100% | 30 (30) | 30 (30) | 0.0549 (0.0529) | 0.101 (0.105) | 0.026 (0.040) | 0.021 (0.033) |  |
| languages | 3 | 100% | 18 (18) | 17 (17) | 0.0569 (0.0540) | 0.215 (0.196) | 0.019 (0.016) | 0.000 (0.000) |  |
| languages-nightly | 3 | 100% | 18 (18) | 17 (17) | 0.1554 (0.1552) | 0.388 (0.392) | 0.008 (0.007) | 0.000 (0.007) |  |
| languages-topical | 3 | 100% | 32 (31) | 16 (16) | 0.0956 (0.0942) | 0.306 (0.308) | 0.049 (0.166) | 0.000 (0.000) |  |
| single | 3 | 100% | 1 (1) | 1 (1) | 0.0031 (0.0030) | 0.003 (0.003) | 0.007 (0.007) | 0.000 (0.000) |  |
| dialects | 3 | 40% | 30 (30) | 30 (30) | 0.0450 (0.0574) | 0.237 (0.169) | 0.028 (0.072) | 0.019 (0.034) |  |
| dialects-hard | 3 | 40% | 30 (30) | 30 (30) | 0.0497 (0.0650) | 0.108 (0.134) | 0.027 (0.075) | 0.016 (0.074) |  |
| dialects-nightly | 3 | 40% | 30 (30) | 30 (30) | 0.0629 (0.0757) | 0.239 (0.248) | 0.026 (0.051) | 0.019 (0.035) |  |
| languages | 3 | 40% | 18 (18) | 17 (17) | 0.0638 (0.0858) | 0.290 (0.370) | 0.012 (0.010) | 0.000 (0.000) |  |
| languages-nightly | 3 | 40% | 18 (18) | 17 (17) | 0.1684 (0.1925) | 0.469 (0.664) | 0.015 (0.631) | 0.015 (0.631) |  |
| languages-topical | 3 | 40% | 31 (32) | 16 (15) | 0.1110 (0.1326) | 0.325 (0.436) | 0.057 (0.092) | 0.000 (0.020) |  |
| single | 3 | 40% | 1 (1) | 1 (1) | 0.0030 (0.0051) | 0.003 (0.005) | 0.003 (0.002) | 0.000 (0.000) |  |
| dialects | 3 | 0% | 30 (30) | 30 (30) | 0.0469 (0.0432) | 0.127 (0.119) | 0.021 (0.073) | 0.009 (0.083) |  |
| dialects-hard | 3 | 0% | 30 (30) | 30 (30) | 0.0541 (0.0524) | 0.110 (0.099) | 0.033 (0.137) | 0.015 (0.137) |  |
| dialects-nightly | 3 | 0% | 30 (30) | 30 (30) | 0.0673 (0.0634) | 0.148 (0.148) | 0.029 (0.102) | 0.024 (0.107) |  |
| languages | 3 | 0% | 18 (18) | 17 (17) | 0.0789 (0.0754) | 0.244 (0.245) | 0.052 (0.528) | 0.000 (0.549) |  |
| languages-nightly | 3 | 0% | 18 (18) | 17 (17) | 0.1782 (0.1758) | 0.413 (0.407) | 0.041 (1.219) | 0.004 (1.219) |  |
| languages-topical | 3 | 0% | 33 (33) | 15 (15) | 0.1158 (0.1219) | 0.323 (0.333) | 0.057 (0.165) | 0.000 (0.426) |  |
| single | 3 | 0% | 1 (1) | 1 (1) | 0.0038 (0.0035) | 0.004 (0.003) | 0.006 (0.006) | 0.000 (0.000) |  |

## Five wrong merges

Only these runs were made. `languages` is at commit `79792cf5`, and the others are a few commits later.
Rise and excess stay within their limits. The gaps do not return to their usual values within the trace, whose last merge is 12 hours before its end.

| Workload | Seed | Reporters | Groups | Recovered | Gap | Worst | Rise | Excess | Missed |
|---|---|---|---|---|---|---|---|---|---|
| languages | 1 | 0% | 18 | 17 | 0.0984 | 0.369 | 0.052 | 0.000 |  |
| languages | 1 | 100% | 18 | 17 | 0.0736 | 0.351 | 0.045 | 0.000 |  |
| languages | 1 | 40% | 18 | 17 | 0.0956 | 0.648 | 0.045 | 0.000 |  |
| dialects | 2 | 0% | 30 | 30 | 0.0498 | 0.136 | 0.027 | 0.013 |  |
| languages-nightly | 2 | 0% | 18 | 17 | 0.1969 | 0.402 | 0.038 | 0.000 |  |
| languages-topical | 2 | 0% | 29 | 16 | 0.1315 | 0.357 | 0.080 | 0.046 |  |
| dialects | 2 | 100% | 30 | 30 | 0.0388 | 0.091 | 0.014 | 0.016 |  |
| languages-nightly | 2 | 100% | 17 | 15 | 0.2155 | 0.684 | 0.020 | 0.000 |  |
| languages-topical | 2 | 100% | 32 | 14 | 0.0976 | 0.306 | 0.052 | 0.000 |  |

## Two silent weeks

Every fourth community is silent, and its group retires. The commits are as above. The other communities train for longer, so the gaps are lower.
Rise and excess stay within their limits. Every run of `languages` and its nightly copy recovers 16 instead of 17: Catalan, one of the silent ones, is not recovered after its return.
That is an effect of the score, and not of the grouping. With seed 1, one group holds every Catalan and every Valencian client and no other, which is the right answer.
Recovery counts the clients that checked in twice: 113 Catalan and 45 Valencian ones in the usual trace, a share of 71.5%. The absence repeats the check-ins of Valencian, which is not silent,
so it has 52 and the share is 68.5%, under the required 70%. The wrong guess was a stale boundary after the group had shrunk; every test of that group had a separation of about 20.

| Workload | Seed | Reporters | Groups | Recovered | Gap | Worst | Rise | Excess | Missed |
|---|---|---|---|---|---|---|---|---|---|
| languages | 1 | 0% | 18 | 16 | 0.0634 | 0.160 | 0.055 | 0.009 |  |
| languages | 1 | 100% | 18 | 16 | 0.0452 | 0.121 | 0.036 | 0.000 |  |
| languages | 1 | 40% | 18 | 16 | 0.0530 | 0.152 | 0.012 | 0.000 |  |
| dialects | 2 | 0% | 30 | 30 | 0.0433 | 0.099 | 0.020 | 0.014 |  |
| languages-nightly | 2 | 0% | 18 | 16 | 0.1023 | 0.204 | 0.050 | 0.000 |  |
| languages-topical | 2 | 0% | 30 | 16 | 0.0973 | 0.295 | 0.047 | 0.000 |  |
| dialects | 2 | 100% | 30 | 30 | 0.0347 | 0.078 | 0.016 | 0.020 |  |
| languages-nightly | 2 | 100% | 18 | 16 | 0.0792 | 0.166 | 0.023 | 0.001 |  |
| languages-topical | 2 | 100% | 34 | 15 | 0.0734 | 0.209 | 0.051 | 0.019 |  |
