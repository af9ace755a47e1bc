# A retirement damaged the successor's model

Found by independent testers (models). The successor's error rose from 0.06 to 1.16 with honest clients and to 197 after a faulty group, and its next deltas were amplified 25 times.

**Cause.** The candidates were mixed by support at any distance, and the folded buffer's `MaxNorm` was not weighted.

**Fix.** A retired group has a weight of 0.0001 in the candidate, buffer and moments. It stays positive, so that `acfl verify` still finds each mark. In merges too, the weight falls with the squared distance beyond
3 times the successor's distance from the initial model. `MaxNorm` is weighted. The working model is mixed as before.
A merge of two ordinary models is still mixed by support, and so is an operator's merge into a group with less support.

**Failed attempt.** Giving the successor's own buffer the complementary weight failed random history 3, which released 140 mostly old updates at once: the loss rose from 0.026 to 0.051. That buffer keeps its weight by support.

**Tests.** `TestFoldKeepsTheSuccessorsModel`, `TestRetiredBufferDoesNotAmplifyLaterDeltas`. `TestFoldMixesTheModelsAndKeepsBufferedUpdatesUnreleased` asserted the faulty mix of a retirement, and now has the new exact values.

**Workloads.** In process, seed 1, one run each; `f8c3822`, then `99f72f1`, which also has the fixes for signatures, outages and rollbacks. All 14 runs recover as many communities as before.

| Mean gap | With loss reports | Without |
|---|---|---|
| `dialects` | 0.035, 0.035 | 0.043, 0.043 |
| `dialects-hard` | 0.048, 0.047 | 0.054, 0.054 |
| `single` | 0.002, 0.003 | 0.004, 0.004 |
| `languages` | 0.057, 0.057 | 0.075, 0.075 |
| `languages-topical` | 0.103, 0.106 | 0.132, 0.130 |
| `dialects`, nightly | 0.054, 0.055 | 0.063, 0.063 |
| `languages`, nightly | 0.159, 0.164 | 0.180, 0.181 |

The worst gap of `languages-topical` with reports rose from 0.328 to 0.379, and the worst excess of nightly `languages` without reports from 1.22 to 1.33.
