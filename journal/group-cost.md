# A cost for each group

[One criterion](one-criterion.md) and [Rare dialects](rare-dialects.md) continue this entry.

## Problem

[Benefit](split-benefit.md) is a significance test, and a topic is as significant as a dialect. Release 0.2.0 divided the gain by a topic discount and a habit discount,
and multiplied the threshold by `(G / 64)²` in a large fleet. That bounded the group count by excluding whatever came last, dialects included.

Unless noted, figures are from in-process replays of signatures without training, at 667 updates a second in epochs of 2 s, with a fifth of the clients sending 70%.
Each is one run, and rows come from successive drafts. Every workload here was seen during the design, except the seeds of the runs with training.

| Population | Definition |
|---|---|
| Mixed topics | `--topics 200`: 22 communities, 8 dialects of 0.05%, and a fifth of each client's text from 3 topics |
| Synthetic | 2 million clients as in `TestTopicsAndSparseFeaturesAddFewGroups`, with 30 communities and 8 such dialects |

| 0.2.0, 20 minutes | Communities | Groups | Recovered | Splits; undone |
|---|---|---|---|---|
| 500,000 clients, no topics | 30 | 30 | 29 | 41; 32 |
| 500,000 clients, mixed topics | 30 | 80 | 17 | 134; 74 |
| Synthetic | 38 | 99 | 38 | 88; 14 |

## Wrong guess: loss alone tells a topic from a dialect

Without the discounts, `languages-topical` has 214 groups, 3 languages recovered, and a mean gap of 0.082 instead of 0.132. Its topics do lower the loss.
These are some of its groups, with the test loss that each one's model saves against its neighbor's:

| Group | Squared shift `s` | Gap over the larger deviation, `D` | Predicted now | Measured |
|---|---|---|---|---|
| French against Danish | 0.43 | 14.4 | 0.86 | 3.30 |
| A topic of 153 clients | 0.13 | 3.9 | 0.08 | 0.36 |
| A topic of 115 | 0.11 | 3.6 | 0.06 | 0.13 |
| A topic of 46 | 0.13 | 3.5 | 0.06 | 0.10 |
| A topic of 28 | 0.18 | 3.0 | 0.05 | 0.03 |
| A topic of 16 | 1.02 | 5.1 | 0.13 | 0.10 |

A dialect of `dialects-hard` has `s` = 0.05 and `D` = 3.3. So no cost on loss keeps those dialects and refuses these topics.
The two factors of the prediction were chosen so that 0.05 nats lies between partial topics and dialects; the table is their only check against trained models, and errs by up to 5 times.

What keeps the topical languages whole is still the affinity of the typical client to its nearest neighbor. It no longer divides the gain, only the effective client count, so more clients overcome it.
Its exponent is fitted to that one workload: 4 gave 62 groups and 15 recovered, 6 gave 29 or 30 and 16, and 7 gave 26 and 16.
With training, `split_benefit=10, merge_benefit=3` gives 126 groups, 5 recovered and a mean gap of 0.099, against 29, 16 and 0.134. The default keeps the languages whole.

## What each change gains

| Change | Without | With |
|---|---|---|
| The larger deviation, and pending splits | Mixed topics: 82 groups after 6 minutes | 28, of which one is a topic |
| The lower bound, not the estimate, at a pending split's size limit | That topic | None |
| A spare's inside must consist of its own clients | 6 splits in 3 minutes for mixtures of existing communities, which caused 0.2.0's undone splits without topics | None |
| Starts that cover the sample, refined and ranked by gain | Synthetic: 1 of 30 dialect sightings in 10 searches | 30 of 30 |
| Retained outliers | Mixed topics: 0 of 30 | 18 of 30 |
| Starts of 12 clients, not 21 | 10 of 30 | 18 of 30 |
| Residuals relative to clients with as many examples, not `r² n` | The faintest dialect is enriched 9 times among the worst 1% | 19 times, with a fitted curve in place of the buckets |
| The limit `2 s` | Synthetic: 89 groups after 9 minutes, since the better search finds habits | 38 |
| Starts from mixtures of principal components | A region with a distinct core was missed in 17 of 20 draws (10 in 0.2.0) | 0 of 20, with 32 such starts |

A tail of a topic has `D` of 2.5 to 3.3 once it has a hundred clients, and up to 4.9 while it has twenty. A dialect's rises to 5 or 6. That is why a split waits for later clients.

Component starts are only a fallback. As the only broad starts they lowered Norwegian's adjusted Rand index from 0.61 to 0.52, as a mean of four orders. That of 0.2.0 is 0.56.
Scored by a smoothed unigram model for each group, all these partitions have 88 to 95% of the true regions' gain, but that proxy hardly distinguishes partitions whose trained losses differ.

## With training

[Rare dialects](rare-dialects.md#a-million-clients) has the runs. They used a build without the simulator's signature cache, to fit in 32 GB.
On seed 11, in process, 0.2.0 had 80 groups after 23 minutes, 155 splits and 90 merges; that run was stopped there.
The 30th group of the run with 2 million clients was split off in minute 36, and is no community's main group.

Every missed dialect reports at half the rate. In replays of seed 11, its two such dialects were never candidates in 15 minutes (0 of 4 in two orders); at the full rate, all 8 had groups after 9 minutes.
With a third of the sample for outliers instead of an eighth, 2 of 4 were candidates by then, and had groups by minute 25. That is now the default, but the runs with training predate it.
Pending splits from 4 clients and a benefit of 13 gave groups to 1 of 4, and both changes together to 2 of 4, so that was left out.

On the cluster, two ordinary dialects of the largest community took 21 and 33 minutes, against 2 to 8 in replays. The cause is not known.

## What failed

- **Holding out a client's closest neighbors**, exactly or by clipping or zeroing their influence. Topics kept a `D` of 2.7 to 3.9, and a community of 8 clients fell from 11.6 to 1.3.
- **European Portuguese with topics.** Under its true labels `D` is 2.0 to 2.5 in every variant, below that of most topics. It had no group of its own among the 214 either.
- **Collecting at a fixed likelihood ratio.** A dialect's pending split filled with its parent's noisiest clients, and failed three times. It now uses the prior odds that the child would have.
- **Deleting the rule on crossed candidates.** Clients with 8 of 150 strong habits were split. The rule stays, but only candidates of similar gain count, so that topics cannot exclude a dialect.
- **One strong topic for each client** (`--client-topics 1`). Such a topic has a dialect's `s` and `D`. After 15 minutes there were 268 groups and rising, against a flat 183 in 0.2.0, and neither had found a dialect.
  With `--topic-share 0.1` there were 30, and all were recovered.
  A topic's clients are no farther from the centroid than the others, and a dialect's are. But so are the clients of twenty equal dialects, which that rule would swallow. It was not built.

## Measured losses

A child starts with its parent's model, so its measured gain starts at 0, and a small group's stays low for days. A measurement therefore vetoes a merge at any age, but causes one only in a trained group.
Signatures would propose the same split again, so the leader remembers it. Unit tests cover these rules. No run was checked for a merge that only a measurement caused.

The veto at first froze the random initial partition of the Norwegian corpus, with groups that mixed all six regions. A vetoed group also got fitted boundaries, and so counted as having passed. Seeds 1 to 3, after two days:

| Rule | Adjusted Rand index | Mean loss |
|---|---|---|
| A veto only above 0.1 nats | 0.50, 0.28, 0.28 | 5.23, 5.25, 5.23 |
| A vetoed group gets no fitted boundary | 0.45, 0.18, 0.34 | 5.18, 5.30, 5.28 |
| No veto for a group without a benefit | 0.43, 0.53, 0.55 | 5.16, 5.15, 5.15 |
| No fitted boundary, and no veto for such a group of 48 clients that never passed (chosen; seeds 2 and 3) | 0.60, 0.51 | 5.15, 5.18 |

That rule left the 130 devices of `examples/next_word.py` in 4 to 7 groups for 3 dialects (five runs): parts of 10 to 35 clients each waited for a measurement or were vetoed by one.
Their held-out signatures gained 0.0 nats from separate centroids, so a gain below 1 nat now also lifts the veto.

## Mechanisms

Each of 65 mechanisms was disabled in turn, and 38 left the package's own tests passing. The starts from the latest arrivals and from a hard bisection, and a spare's own separation threshold, were deleted.
Without the first, Galician had its group after 12 and 14 clients; with it, after 12 and 17. Each of the others now has a test.
