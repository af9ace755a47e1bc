# Measured results calibrate predicted gains

## Problem

Signatures predict a gain of 0.08 to 0.23 nats for the clients that overuse one token, so one community with personal vocabularies ended in up to 27 groups.
A measurement could merge a group only after a mass of 1,000, which a group of 30 clients takes weeks to reach, and it taught the reviewer nothing about the next token.

Every run is `acfl simulate --in-process --epoch-seconds 600` with these flags, once for each seed named.

| Name | Flags |
|---|---|
| Strong | `--communities 1 --clients 3000 --checkins 24000 --quirk-share 0.25` |
| Long texts | `--communities 1 --clients 1500 --checkins 15000 --quirk-share 0.15 --tokens 1500` |
| Small | `--communities 1 --clients 800 --checkins 8000 --quirk-share 0.2 --tokens 1000` |
| Few reporters | `--communities 1 --clients 2000 --checkins 20000 --quirk-share 0.15 --tokens 1000 --unchecked-share 0.6` |
| Mixed | `--communities 6 --dialects 2 --clients 1500 --checkins 15000 --quirk-share 0.15 --tokens 1500 --late-communities 1` |
| Faint dialects | `--communities 11 --dialects 8 --clients 1200 --checkins 12000 --dialect-divergence 0.15 --tokens 450 --late-communities 0` |
| Nightly dialects | `--communities 11 --dialects 8 --clients 1200 --checkins 12000 --night-hours 6 --slow-communities 4 --late-communities 0` |
| Topics | `--communities 1 --clients 1500 --checkins 10000 --hours 48 --topics 60 --client-topics 1 --topic-share 0.2` |

## Wrong guess: one group's measurement decides within hours

This is the held-out gain over the neighbor of all groups of under 70 clients, by their released mass, with seed 7 and 0.3.1's routing. Three of the traces were cut to 48 hours,
and Strong to 1,500 clients. A cell has the clients that had already trained the group's model, and then the others. The errors are 0.002 to 0.03.

| Population | Predicted | Mass 15 to 25 | 25 to 35 | 35 to 50 |
|---|---|---|---|---|
| Strong | 0.12 | 0.010, -0.020 | 0.027, -0.007 | 0.034, -0.004 |
| Long texts | 0.12 | 0.003, -0.005 | 0.010, -0.005 | 0.012, -0.002 |
| Faint dialects | 0.14 | 0.028, -0.026 | 0.041, 0.064 | 0.041, 0.008 |
| Nightly dialects | 0.24 | 0.049, 0.022 | 0.061, 0.037 | 0.069, 0.046 |
| Topics | 0.13 | 0.099, 0.080 | 0.127, 0.114 | 0.147, 0.146 |

- One measurement of 12 clients has an error of 0.01 to 0.02, and a mass of 20 takes such a group 15 hours or more. So it cannot tell a token from a dialect.
- Waiting does not help. Any set of clients gains from a model that has memorized their other personal tokens, and some groups of Strong reached 0.10 in two days.
- The clients that have not trained the model show no such gain, but a small group gets too few of them.

## Choice

Each group gives one early result, and the results against one neighbor are pooled. [algorithm.md](../docs/algorithm.md#loss-gain-and-cost) has the rule.
A refuted group takes the existing path of a failed prediction, so its own measurement can still veto the merge. The results are in the replicated state, since a new leader would otherwise repeat every split.

| Step | Without it | With it |
|---|---|---|
| A result is due after one update for each client, if that is less than 20 | Small is refuted at hour 49, and Mixed at 59 (seed 7) | 43 and 39 (seed 8); with seed 9, 46 and 56 |
| Results count only against the same neighbor | Four faint dialects of three communities refuted one another: `dialects-hard` recovered 26 of 30 with 40% reporters | [30](deployed-loss-matrix.md) |
| A negative gain counts as at most half the cost | One group whose head lagged by 0.42 hid the mean of 15: Strong kept 16 groups (seed 9) | 1 group |

The second step overrules the design, which asked for one calibration for the task. Dialects at 0.08 to 0.12 nats measure -0.03 to 0.03 in their first day, as tokens do.
Only their number differs: a community has a few dialects, and hundreds of tokens. So four such dialects of one community can still be merged, at no measurable loss.

These options were rejected without a run. A factor on all predictions would have to be about 0.1, and would then also exclude a late community with a prediction of 0.3.
A threshold on the measured gain alone would merge every group of a task that learns slowly, so results with a small but significant gain never refute.

## Result

These are the final group counts with seed 9, which was also used for the last two steps. The new version has the registry too.

| Population | 0.3.1 | Now | Mean loss, 0.3.1 | Now |
|---|---|---|---|---|
| Strong | 21 | 1 | 4.731 | 4.734 |
| Long texts | 6 | 1 | 4.316 | 4.317 |
| Small | 16 | 2 | 4.580 | 4.578 |
| Few reporters | 6 | **4** | 4.415 | 4.413 |
| Mixed, of 6 communities | 27 | **13** | 4.336 | 4.336 |
| Topics (before the last two steps) | 37 | 40 | 3.789 | 3.789 |

The extra groups had cost no loss; removing them saves models. Fewer than four groups beside one community are never refuted, which leaves those in bold.
With one calibration for the task, Mixed ended with 7. In an earlier draft, Strong with seed 8 kept 9 groups, whose loss was 0.002 below that of one group.

## The other direction

Results with a gain lift a refutation, but they never lower the cost below `group_cost`. On `languages-topical`, whose languages measure 2 to 4 times their predictions,
`group_cost=0.02` gave 35 groups instead of 32, the same 16 communities, and a mean gap of 0.094 instead of 0.095. European Portuguese stays merged, since its separation is below chance at any cost.

Nor is a large group given a lower cost. A generated variety of 200 clients at 0.05 nats had a prediction of 0.07, and measured 0.002 to 0.02 from its 18th hour to its third day.

No rule on signatures was deleted. Those on crossed candidates and on sparse features are all that a task without loss reports has, and calibration needs a day and four wrong splits.
The refutation of a single trained group stays too, since it concerns one direction and needs no other group.

## The three groups that stay with few reporters

A later run of Few reporters, with seed 9, ended with three extra groups of 33 to 40 clients. Their last measured gains were 0.037 ± 0.007, 0.009 ± 0.015 and -0.005 ± 0.005, the last from a measurement that began at hour 15.
Faint dialects measure -0.03 to 0.06 at that stage, so a rule that merged these would merge those. The community's loss was 4.412, and its deployed loss never rose by more than 0.001. They cost three models and no accuracy.
