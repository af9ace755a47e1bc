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
Only the mass above two deviations counts now, in the window and in the mean. 
The other constants are those of the first design. All of this is one model family, with one run a row.

## A second step

That step gave the large dialect 57% of the gain over its language's model without privacy. A full run takes hours, so I emulated it: the mean of 24 to 128 real deltas a window,
scaled to the mass of 20,000 clients, plus the real noise. I used seed 11, which the manual's runs do not. Without privacy its dialect reaches 3.267, and 75% of the gain is 3.314.

| Change, with 48 deltas | Dialect on day 30 | Kept |
|---|---|---|
| The former step | 3.356 | |
| Twice the step, with a direct term that damps the momentum | 3.357 | Yes |
| And annealing | 3.335 | Yes |
| And row scales before the noise, from the earlier noisy sums | 3.323 to 3.326 | Yes |
| And a pull of 2% toward the language | 3.315 | Yes |
| Row scales after the noise instead | 3.340 to 3.346, against 3.339 without | No: they scale the noise too |
| Row scales from separately released row norms (128 deltas) | 3.325, against 3.321 from the sums | No: they also cost budget |
| Shrinking the singular values of the total change at the known noise level | 3.331 to 3.336, against 3.339 | No: a decomposition for little gain, on languages that are generated with a low rank |
| Decay toward zero, or toward the initial model | 3.339 to 3.379, against 3.339 | No |
| A weight of a half for stale deltas | 0.003 better | No: less stable |

The pull helps small groups most: two related groups of 2,000 clients gain 0.07. Between two unrelated languages, or two rotations of Fashion-MNIST, it costs at most 0.003.

The larger step was fitted to one model, and oscillated on the perceptron: 0.51 against 0.38 with 200,000 clients. The backoff corrects that (0.39 to 0.40), and rarely acts on text.
As the only annealing, or with a restart of the momentum, it was 0.01 worse. Final losses of the perceptron with 20,000 clients, under constants near the final ones:

| Share of deltas from the previous window | Former step | Now |
|---|---|---|
| 16% | 0.403 | 0.384 |
| 50% | 0.465 | 0.390 |
| 100% | 1.25 | 0.51, after oscillating for 60 windows |

The backoff does not see that last oscillation, since the delayed sums agree with the velocity.

## Acceptance tests

They first ran on a simulated network and disk, and planted their failures by changing a node's decoded state. The manual has their results on real processes.

| Test on simulated nodes, with the former step | Result |
|---|---|
| Accountant | ρ = 0.81 gives 8.92, and 0.125 gives 3.24 |
| Sampler, 10⁷ values (`-privacy.samples`) | Variance 0.9999, kurtosis 3.001 |
| Canary audit | 0.507 ± 0.03, where the spent ε allows 0.500. Halved noise: 0.982. Two updates a window: 0.963 |
| Faults (`-privacy.full`) | 200 leader restarts during an epoch, 100 merges, 50 restores: one update a client and window, and no sum in two releases |

On three node processes, 96 empty groups of 1.4 million parameters were all released 120 s after the window, 6 in each epoch, without an alarm.

An observer can no longer invert the step from its constants. The audit instead takes the part of each model that is orthogonal to the earlier ones, which works for any linear step.

`acfl verify` failed on its first private run. The child of a split copied the parent's unreleased sums into its working model, and a merge adds such sums instead of mixing them.
So an update could count 1.5 times in that audit record. No served model was affected.

A restore still drops the unreleased sums. Storing the noise with them is unsound: the original may add updates after the backup, and the two releases would differ by exactly those.
Adding noise at each backup is sound, but every backup would then cost a window's noise.

## Under faults and load

Two runs used five VMs of 2 cores, with `initial_seeds = 24`:

| Command | Result |
|---|---|
| [`acfl verify`](../docs/guarantees.md#acfl-verify) `--privacy-window-s 10 --rate 200 --parameters 30000 --encoding i8 --duration 130s`, with power losses of one node and of all, two partitions, a pause and a wiped disk | No violation in 17,713 updates and 76 merges, splits and retirements |
| [`acfl bench`](../docs/benchmark.md) `--privacy-window-s 30 --rate 70 --parameters 1400000 --groups 16 --warm-up 20s --duration 80s` | All 7,099 updates acknowledged and applied, without a refusal. The p99 latency is 291 ms, and that of the apply lag 21 s |

## Open

With a tenth of the scaled noise (`-clients 500 -epsilon 22000 -cohort-stride 1 -seed 2`), the dialect of 50 clients ended at 3.766, against 3.693 under its parent's model.
It was overfitting: see [private-dialect-overfits.md](bugs/private-dialect-overfits.md). Nightly participation and neural language models are not measured.
A small dialect is best with a smaller step than a small language, by about 0.01. An annealed step rises again only if the group grows, so it follows a drift slowly.
