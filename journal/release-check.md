# The release check

## Problem

Nothing in 0.2.0 measured whether a release helped. With a pretrained transformer and 79 clients, the served loss peaked 0.99 nats above the base.
Figures are the mean / worst gap in the in-process simulator, seed 1, one run each. The prior and the optimizer changed during this work, so compare only within a table.

## Who builds the points

| Option | Result |
|---|---|
| The client interpolates between two downloads | No further bytes. But the mean of two rounded models has half their rounding noise, which fakes a gain of up to half the cost of `packed` (0.005 nats on `languages`). Rejected on that argument, not measured |
| The client also rounds as the server does | Three more implementations of the encoder |
| The server derives each point on request, under its own URL (chosen) | Exact, and one primitive serves trials and comparisons. A sampled client downloads 4 more models |

## The model to train from

`languages`, at `78e746d`. A *lagging* client trains from the served model.

| Variant | Gap |
|---|---|
| No check | 0.074 / 0.29 |
| All train from the candidate | 0.064 / 0.24 |
| All lag | 0.128 / 0.55 |
| All lag, no margin | 0.118 / 0.45 |
| All lag, and their deltas are applied at the candidate | 0.146 / 0.45 |
| The same, and counted as fresh | 0.189 / 0.61 |
| 60% do not evaluate, and so lag | 0.127 / 0.54 |
| The same, no margin | 0.119 / 0.51 |
| The same with the margin, and their deltas applied at the candidate | 0.107 / 0.40 |

Training from the candidate wins, and beats no check, since partial points average the steps. A large lagging community needed about twice as long for the same loss, and did not stall.
But a second model for everyone exceeds the byte budget. So sampled clients train from the candidate and the others lag: a small fleet samples everyone, and a large one has short trials.
With `acfl simulate --in-process --clients 200000 --min-community-size 200 --seed 11 --hours 0.1 --checkins 260000 --epoch-seconds 2 --max-stale-hours 0.02 --late-communities 0`,
the mean loss was 3.730, against 3.652 with `--unchecked-share 1`; the dialects were 0.02 to 0.15 behind. Whether a longer run closes that gap is not measured. On a quadratic whose trials took 3 epochs, such a fleet needed over 8 times as many epochs.

Not built: releasing once an hour in a large fleet, so that the served model is the packed base and everyone gets the candidate for free. It would do nothing for `i8`.

## Nightly traffic

| `languages`, nightly | Gap |
|---|---|
| No check | 0.187 / 0.39 |
| Reports only at check-ins | 0.215 / 0.60 |
| The same without resets | 0.204 / 0.50 |
| The same with resets that keep the snapshots | 0.216 / 0.59 |
| The same, if the final scoring check-ins also report | 0.186 / 0.40 |
| Outdated trials replaced, and reports after stale uploads (chosen; not measured apart) | 0.187 / 0.46 |
| The same, after every stale upload instead of only in a quiet group | 0.192 / 0.46 |

The first guess was that resets discarded the night's updates. The fifth row showed the real cause: nobody checked in after those updates had arrived.

## False reports

A trimmed mean alone fails at five reports, where three are false in 6% of the trials. Hence the binomial quorum.

| Quorum | Bad candidates that a colluding fifth passed, of 200,000 |
|---|---|
| Probability 0.001 at every count | 594 |
| 0.0004, falling with the cube of the count (chosen) | 75 |

Each further report had been another chance. The price: a candidate that gains one standard deviation passes 72% of its trials against an opposing fifth, from over 85%. It is only delayed, since its gain accumulates.

A first version decided by any reports after 24 hours. After an idle weekend one false report would then have decided, and a group of three clients waited a day for each release.

## What the check does not prevent

Every large rise that remained was a change of routing. A language without a group gets a foreign group's model: 1.2 nats above the base for German's first hour, and 1.55 for Czech through a day without check-ins.
A share below about 30% cannot be told from false reports. Comparisons shorten such a period once the community reports.
Serving the initial model to a client whose signature is nearer to the origin than to its centroid was considered, and rejected: one group and version would no longer name one model.
