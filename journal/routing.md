# Which model a check-in returns

## Problem

Trials check a group's releases, but nothing checked which group's model a client got. A language was up to 1.9 nats above the initial model in the simulator, and a neural dialect up to 1.26 above its own best.
Each hour, 8 clients of every community were scored under every group's model, in process. The large rises had five causes:

| Cause | Example |
|---|---|
| A community without a group gets a foreign model | Czech, 1.73 |
| A child of a split inherits a foreign model | German, 1.60 |
| A client moves to a less trained group; the most frequent cause on neural models | Swiss German, 0.62 |
| A merge or a retirement discards a model | Galician, 0.22 |
| A group near the origin, whose language the base knows, wins the outliers of all others | One Norwegian client, 3.5 |

With the best live model for each community, the mean of eight runs' worst rises would have been 0.10 instead of 0.82. So the models existed, and only the choice was wrong.
Clients that evaluate train from their own group whatever they deploy, so most rules below were compared on the recorded losses of the same runs.
Figures are single runs on Help, Norwegian, Swiss German and the recorded workloads. Manuals was not used.

## What failed

| Option | Result |
|---|---|
| A fixed threshold on the projection on the centroid | None fits. `languages-topical` needs 0.6, while a Norwegian client gains 4.4 nats at 0.3 |
| The model with the highest gain over the initial one, times the similarity | Those gains are unpaired. On the dialect corpora they vary by 0.5 between clients, and final losses rose by up to 0.2 |
| The first-order gain alone | Good on languages (correlation 0.95 against 0.90), but 0.46 against 0.67 on `dialects-hard` |
| A group's measured threshold for other groups' clients too | Up to 0.75 above the initial model |
| Half of the way from the initial model, near the threshold | The mean loss over time fell by 0.005, and the mean worst rise grew from 0.13 to 0.18: a community has more to lose |
| Ranking substitutes by cosine | 0.20 against 0.14 |
| Deciding from the latest reports whether a group trails | It flipped on noise, by up to 0.39. Hence the hysteresis |
| Raising the threshold after one harmed client | Up to a third of a single community with a small gain got the initial model |
| No substitutes for a paused group | The pause itself took the model from its clients |
| Replacing an undecided trial once the candidate has a quarter more mass | Nightly `languages` gained 0.006 in one seed, and a fleet with few reports lost 0.01 in three |

## What each part gains

| Part | Without | With |
|---|---|---|
| Coverage: worst excess on `languages`, nightly, topical | 1.58, 1.73, 1.13 | 0.00, 0.01, 0.00 |
| Substitutes: worst rise on Swiss German, three seeds | 0.47, 0.44, 0.38 | 0.26, 0.09, 0.05 |
| Hysteresis: the first of those seeds | 0.26 | 0.14 |
| The first-order gain in the similarity: Catalan on the Spanish model, before its first night | 0.40 | 0.22 |
| Raising the threshold: the same excess | 0.22 | 0.06 |
| The measured threshold against a group near the origin: worst rise on Norwegian | 0.43 | 0.06 |
| The rule for noisy similarities: loss of one community that the base nearly fits | 3.532 | 3.525 |

Retained models were not measured apart. Without them, `TestFoldChangesNoModelUntilTheSuccessorIsBetter` fails.
They and the substitutes replace the warm start and the adoption of a folded model, which served models without a check.

## Faults that showed late

| Fault | Fix |
|---|---|
| A spare won all clients of a group, whose centroid stayed random and covered nobody | No coverage without centroid mass |
| In its night, a foreign community returned the Swedish group to the initial model: 0.84 | Uncovered clients cannot decide a comparison |
| Languages without a group passed the trials of the sleeping English one: 0.54 above the base | A foreign majority decides no trial: 0.03 |
| With 20 neighbors each stratum kept two gains, so a retained model was never dropped: 0.08 for the largest community of `dialects-hard` | A separate limit for those gains |
| Two gains a stratum also cannot reject a harmful default substitute, which takes three | While no stratum has more than three, the oldest gain is evicted. Gaps, rises and excesses are unchanged on `languages`, `languages-nightly`, `dialects` and `dialects-hard` (seed 1) |
| A rollback dropped the time of the last representative voters, so foreign ones released at once: an error of 0.44 instead of 0.01 in the engine's test | The rollback keeps it |

## Two open faults of substitutes

The figures are RMS errors in the engine's test fixture, where the initial model has 1.01.

**A bad release reaches the followers.** All 12 clients of each epoch turned faulty and passed their model. A group of 2 or 4 honest clients, with a report every 6 epochs, had it as its substitute, at an error of 0.01.

| Option | Worst error, 2 and 4 clients | Epochs above the initial model |
|---|---|---|
| Up to 3 clients reject it (kept) | 2.15, 3.94 | 6, 12 |
| The latest report alone rejects it | 0.91, 2.15 | 0, 6 |

The second option only shortens the harm, and lets one false report withdraw a good substitute.
A real fix pins the evaluated model. Each follower would store a model for each substitute, and need a vote on the pinned against the current one.
A follower has too few reports for votes, which is why it follows. That was not built.

**An unchecked group's first release replaces its substitute**, from 0.03 to 1.005. Without reports, nothing shows when its own model has caught up.
Keeping the substitute would therefore keep a distinct dialect on its neighbor's model permanently, and a limit on the released mass would be a guess. Neither was built.

## Drift under the rule for voters

In the same fixture, a share of a group's clients moved to a foreign signature and a new optimum, with 3 reports in each epoch of 5 minutes. The centroid was fixed, which is the worst case.
If the others shared that optimum, the served error fell below 0.4 after 24 to 30 epochs, for shares from 0% to 80%. At 100% it took 292 epochs, just over the rule's day.
If 20% or more kept the former signature and optimum, the group did not follow the drifted clients in 700 epochs. They need a split.

## Cost

With 100,000 simulated clients at 667 check-ins a second, from the second minute on, 0.1% to 0.6% of the check-ins got a substitute or the initial model.
After 6 minutes the mean loss was 3.754, against 3.760 before this work.

A Python round with a 1.4M-parameter LSTM, 1,280 training and 320 held-out tokens and a stored signature took 378 ms of CPU without the check, 495 ms with 4 evaluations and 536 ms with 5 (medians of 16 to 32 rounds).

## What remains

- A minority that is too close to its group's majority for any threshold, such as Galician beside Portuguese, loses 0.1 as the model adapts.
- A client near a threshold gets all or none of a model's gain. One of 8 such clients moves its community's figure by up to 0.4.
- With 40 tokens a client, few clients report. One community then ends 0.01 higher than before.
- Before its first report, a community can lie within the coverage of a related one: up to 0.13 above the base.
- A fleet without reports has no routing. A wrong threshold would cost whole nats there, and nothing would correct it.
- The libraries do not compare a new model with the one that they deployed before.
