# Differential privacy

## Problem

acfl had no formal guarantee against a client that reads the served models. A first design existed, from experiments with 96 deltas and scaled noise.
I checked its argument before building it. Its core holds: one update a window, weights by the square root of the gap, a release schedule that no update affects,
and a cohort for the groups. The gaps of any `n` windows add up to at most `n + 3` in every history, which is what the filter of Feldman and Zrnic needs,
and adaptive routing costs nothing, since an update enters one sum whichever it is.

## Errors in the first design

| Claim or rule | Fault | Correction |
|---|---|---|
| Only the cohort affects the groups | The balance of a cohort update counted all clients and updates. The reviewer's sample was salted and ranked by all updates | The balance is the client's own gap. Protected updates are removed before the plan and the sample |
| ε = 3.3 "including its group assignment" | That compares a client with none. One group against another costs 2ρ (ε = 4.8), and any data against any other 4ρ (7.0) | Stated in the manual |
| 120 windows are 30 days | 30 days overlap 121 windows, and with `window_s = 3600` the same setting covered 5 days | The option is ε for 30 days, and ρ follows from it and the window |
| An `int64` accumulator | Nodes add float32 sums. With a million updates, one rounding in each element has about a tenth of an update's norm | Two float32 limbs an element, exact to 2²⁸ updates. Sums are twice as large |
| Clip by the norm from the ingress | That is a float32 sum, so it bounds nothing exactly | The worker measures it in float64, and rounds toward zero |
| Start each accumulator with its noise | A merge adds the noise of both, and a new task merges about 90 groups. The noise is stored for hours, and every copy of the state can release it again | Noise is drawn at the release, from a key that is never stored |
| Backups exclude accumulators; a restore blocks "the restored window" | Task time stops at the backup, so the windows that the original used were opened again | The restore skips the wall time since the backup, and drops the unreleased sums |
| All groups step at the window's end, parents first | Steps of one epoch are independent, and 50 models of 1.4 million parameters are 280 MB to every node | The window is closed at once, and released within the epoch budget. A second vector keeps the windows apart |
| `W` averages `max(0, n)` | Each empty group then has a mass of 2, which merges add up | The mean is of the unclamped mass |
| A ticket two windows old has weight 0 | It would be acknowledged and use its budget | `ticket_expired` |
| `population_scale` | A second way to set ε | Removed; use a large ε |

A repeated epoch attempt on another owner does draw noise again. Only one `Publish` commits, and a model URL resolves only through the catalog, so no client sees the other draw.
A committed noise key would avoid the second draw, but it would be in the Raft log, and two releases under one key cancel their noise.

## Options that I rejected without a run

- **Releasing a restored sum again, and charging for it.** A backup can be restored any number of times, and no copy knows of the others. The cost of dropping it is up to one window of acknowledged updates, which the restore event counts.
- **The release check with the cohort's reports.** It would be post-processing, and so free. But all other clients train from the served model, and with one step in 6 hours every held candidate loses a window. It is the next thing to try.
- **Running statistics.** They need their own clipping range and share of the budget. Such a model is refused instead.
- **Secure aggregation.** One operator controls keys, clients and tokens; the signature stays visible; masks prevent clipping; and the first design measured uploads 4 to 130 times as large.
- **A library's sampler.** Google's Go library takes (ε, δ) for each value, searches for σ in every call, and samples a binomial. The integer method of Canonne, Kamath and Steinke is 70 lines, and takes about 0.3 µs a value.

## The step

The first design divided the sum by `mass + 3√P`, with step size 1.6. With 20,000 real clients its language had 82% of the non-private gain on day 18, and gained 1% a day.
The small dialect was no worse than the large one, so the step was the limit, not the noise. I stopped that run, and varied the step on other generated languages,
with 500 and 50 clients and 1,600 times the ρ. Losses on day 28:

| Step size, momentum | Language | Dialect | Small language | Small dialect |
|---|---|---|---|---|
| 1.6, 0.8 | 3.451 | 3.383 | 3.773 | 3.465 |
| 4.8, 0.8 | 3.388 | 3.311 | 3.897 | 3.527 |
| 12, 0.8 | 3.522 | 4.342 | 5.047 | 4.503 |
| 1.6, 0.93 | 3.395 | 3.322 | 3.846 | 3.521 |
| 3.2, 0.9 | 3.395 | 3.319 | 4.041 | 3.640 |
| 4.8, 0.93 | 3.482 | 3.395 | 5.323 | 4.535 |

Large groups need a larger step and small ones do not, so the divisor is now `max(mass, 4√P)`, with step size 2.4. That is 2.6 times the former step at 20,000 clients, and 1.3 times at 2,000.
It also scaled a sum by the mean mass alone, so an empty window of a large group added all its noise, and the model of an ended task drifted.
Only the mass above two deviations counts now, in the window and in the mean. The manual's run preceded that change, which alters its steps by under 0.5%.
The other constants are those of the first design. All of this is one model family, with one run a row.

## Acceptance tests

| Test | Result |
|---|---|
| Accountant | ρ = 0.81 gives 8.92, and 0.125 gives 3.24 |
| Sampler, 10⁷ values (`-privacy.samples`) | Variance 0.9999, kurtosis 3.001 |
| Canary audit on three nodes, 1,000 clients, 120 windows (`-privacy.full`) | 0.507 ± 0.03, where the spent ε allows 0.500. Halved noise: 0.982. Two updates a window: 0.963 |
| Faults (`-privacy.full`) | 200 leader restarts during an epoch, 100 merges, 50 restores: one update a client and window, and no sum in two releases |
| 96 empty groups of 1.4 million parameters, three node processes | All released 120 s after the window, 6 in each epoch, without an alarm |

The audit first failed now and then: it read the limit from the same decoded state in which it had halved the noise.

## Open

With a tenth of the scaled noise (`-clients 500 -epsilon 22000 -cohort-stride 1 -seed 2`), the dialect of 50 clients ended at 3.766, against 3.693 under its parent's model.
I did not separate overfitting from an oscillation of the copied step. Nightly participation and neural models are not measured.
