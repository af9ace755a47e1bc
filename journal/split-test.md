# Telling a dialect from a topic

## Problem

The starting recipe compared a leave-one-out Euclidean separation with one threshold. A high threshold swallowed small dialects.
A low one split `single`, and gave 31 to 62 groups on `languages-topical`.

Unless noted, the figures are from replays of cached signatures without training (about 30 s a run). The thresholds were chosen on the five
recorded workloads and on generated mixtures with seeds 1 to 3, so those are not fresh data. "Fresh mixtures" is.

## What the signatures look like

- A client's squared distance r² from its community is almost all sampling noise, proportional to 1 / examples. It spans a factor of 15.
  The effective dimension is about 2,000 on synthetic text, 600 on real text and 210 with topics.
- A dialect's squared shift is 0.12 to 0.58 r² in `dialects`, and 0.03 to 0.12 in `dialects-hard`.
- Along its own axis a dialect has 1.4 to 4 times the deviation of its parent, because its tokens are rare there. So "gap over the larger
  deviation" gave 2.9 for a dialect that lies 5.2 deviations from its parent. The mean of the two deviations ranks better.

## Search

Ridge regression on the labels has a closed leave-one-out form in the inverse Gram matrix, so one inversion prices any partition.
Relabeling from nearest-neighbor sets found all 16 dialects in samples of up to 1,200 clients at the first attempt.
Finding candidates was never the hard part. Rejecting the wrong ones was.

## Wrong guess: whitening removes topics

It does not. With topics, pt beside pt-BR goes from 2.4 to 4.2 parent deviations, but the best *topic* clusters reach 20. They are
real: 15 to 35 clients whose text comes from the same pages. Tried on about 100 candidates, with no clean cut:

| Feature | True communities | Topic clusters |
|---|---|---|
| Spread of other groups along the same axis | 0.3 to 1.2 | 0.1 to 1.8 |
| How much of the parent's variation the subset spans | 0.2 to 1.0 | 0.1 to 1.3 |
| Unevenness of affinities inside the subset | 1.2 to 4.2 | 0.8 to 10 |

What works is a property of the *other* clients. The median client's largest partial correlation is 3.4 deviations on synthetic text (as for
independent clients), 3.9 on shuffled sentences and 8.7 with topics. Where everybody is in a small cluster, a small cluster means little. That ratio is `dependence`.

## Steps

| Change | `languages-topical`: recovered; groups | Elsewhere |
|---|---|---|
| Smaller separation × √m / c ≥ 13.5 | 15, 15; 17 | `dialects-hard` 30, 28 |
| A fourfold cost for losing a minority client | 15, 15; 16, 17 | `dialects-hard` 30, 30 |
| Threshold 11, valley × c² | 16, 14, 16; 19 or 20 | 2 false groups on `languages` |
| Mean-deviation separation × √m / c ≥ 16.5 | 16, 16, 15; 15 or 16 | |
| Effect size ≥ 0.3 | 16 (seed 1) | Strong quirks: 64 groups to 34 for 30 communities; 72 to 5 for one |
| Halving as a start; valley less its expected count | **11**; 19 | Dialects at 0.1 nats: 25 to 28 of 30 |
| Separation ≥ 4 √c | 16, 16, 16; 16 | |
| Chance gap from random labels | 16 (seed 2) | With the next section's pairing rule, 130 clients in 3 communities: 19 failures of 200 to 0 |

The last row fixed a wrong null. Relabeling 70 independent clients into two self-consistent halves can give a separation of 4.1, because it
truncates both sides' deviations. The bound must use the deviation under random labels.

## Bugs in merging

Most were found by `acfl verify` and the Python example, whose data is far easier than the workloads and arrives differently.

- A failed fit, or a neighbor with an empty sample, counted as evidence for a merge. It joined orthogonal communities. Now the sets are also
  measured as given, and groups are ordered by sample size, so the neighbor always has enough clients.
- Ordering by support deadlocked two halves of one community: the half with more support had the smaller sample.
- The halves of an elongated community were each nearer to a third group than to the other, and stayed apart for good. Testing the second nearest
  did not help; testing the most overlapping group did.
- With one boundary a group, gl captured 78 es clients while its boundary faced pt-BR, and was merged away in one seed of three. A group now has three.
- After an operator's merge, an old boundary sent a whole foreign community across. A boundary may now add at most r² to the distance.
  At 0.5 r², a dialect took 19 clients of a bursty parent; at 1, none.
- Requiring a sample in proportion to a seed's mass blocked merges at scale: 87 groups remained for 10 communities. My first guess, that searches
  starved the pair tests of work, was wrong (55 remained with separate budgets). Out-competed seeds keep their mass and never get that sample.
- The clients of a retired group stayed in the sample, and were split off again within minutes.

## Fresh mixtures

Generated after the first version of the method was frozen, seed 101, one run each. Every run had at most 1 event in its last day, and every late community had its group by its 24th client.

| Mixture | Recovered | Groups |
|---|---|---|
| 1 community, 5% quirks, 300 tokens in the vocabulary | 1 of 1 | 1 |
| 2, vocabulary 200 | 2 of 2 | 2 |
| 7, frequency differences | 7 of 7 | 7 |
| 16, sparse differences, vocabulary 128, very uneven data | 16 of 16 | 16 |
| 20 over 400 hours; 3 depart, 2 fall silent | 17 of 17 | 17 |
| 30, equal data sizes | 30 of 30 | 30 |
| 30, 20% drift, 4 silent, 5% faulty | 30 of 30 | 31 |
| 30, dialects at 0.14 nats, 450 tokens a client | 28 of 30 | 29 |
| 45, 1,200 tokens a client, 5% quirks | 45 of 45 | 45 |
| 130, vocabulary 384 | 130 of 130 | 130 |
| 200 | 200 of 200 | 200 |

## Second round: the remaining misses

Tuned on seeds 1 to 8, and compared on seeds 11 to 18. The **ceiling** gives each dialect its true labels and its parent's whole population, and applies
the boundary's rule to the leave-one-out scores. It ignores confusion with third groups, so it is optimistic. Cells are mean communities recovered, and the range of groups.

| Mixture, seeds 11 to 18 | Before | After | Ceiling |
|---|---|---|---|
| `--tokens 200` | 22.6; 22 to 25 | 23.5; 24 to 29 | 26.9 |
| `--dialect-divergence 0.1` | 28.0; 27 to 30 | 28.8; 28 to 30 | 29.8 |
| `--quirk-share 0.1` | 29.6; 28 to 34 | 30.0; 30 | 30 |
| `--shape sparse` | 30.0; 30 | 30.0; 30 | 30 |
| One community with 10% quirks, 5 seeds | 1 to 3 groups | 1 group | |
| `--communities 100`, 7 seeds | 99.9; 100 | **99.6**; 100 or 101 | |

On the recorded workloads (seeds 1 to 3) the recovered counts did not change. Galician in `languages-topical` went from 54 clients at discovery to 17.
The adjusted Rand index fell by 0.003 on both `dialects` sets.

### Scales

Separation with true labels, for scales `1 / sqrt(v + f mean(v))`, seed 1. I expected stronger whitening to help. It amplifies rare parameters, whose noise
then falls into every bucket: without the sketch, the separation at f = 1 is 14 to 25% higher on the generated mixtures.

| | f = 0.1 | f = 1 | f = 10 | No scales |
|---|---|---|---|---|
| `--tokens 200` | 2.65 | 3.09 | 3.35 | 3.37 |
| `--dialect-divergence 0.1` | 3.94 | 4.58 | 4.90 | 4.94 |
| `--quirk-share 0.1` | 4.70 | 5.58 | 6.10 | 6.21 |
| `--shape sparse` | 6.16 | 6.62 | 6.66 | 6.53 |
| pt in `languages` | | 4.82 | 4.81 | 4.77 |

The floor is now 10. For this model no scales do as well; they stay for models in which a few parameters are far noisier than the rest, which I did not measure.
A power of 1, or one tensor alone, lost up to 20%. Suppressing the rare parameters gained up to 2% on dense differences and lost as much on sparse ones.
By itself the new floor **lost** Galician in 3 seeds of 5, which showed that it had only been found by luck.

### Galician

Three causes, each measured.

1. The search stopped at one topic of it: 8 of 20 clients, or 26 of 54. The other Galician clients are labeled against that part, which makes it stable.
   Doubling each result and relabeling gave exactly the community in all 8 snapshots of 20 to 54 clients.
2. Its separation is about 7 at every size, and topics of 25 clients reach 10. No statistic of the signatures told them apart, but the order of arrival does.
3. Its parent was searched three times in the last 43 hours.

| Change, seeds 1 to 5 | Clients at discovery |
|---|---|
| New scales only | never, never, 54, 55, never |
| Doubling, and √c for c when the clients are new | 30, 29, 40, 33, 40 |
| A search at every 5% of growth | 22, 29, 29, 24, 29 |
| c = 1 when the clients are new | 16, 21, 21, 17, 19 |
| A search at every 10% (and 96 clients) | 28, 25, 21, 16, 21 |

Failed: triggering a search when the mean residual of the latest arrivals is large. At a threshold that other groups crossed by chance, it caused no earlier search of Galician.

The extra searches are paid for by computing Gram matrices in tiles of 3 by 4 (AVX2 only), and by screening candidates before their evidence is measured.
A replay without training went from 33, 61, 42, 35 and 40 s of CPU (`dialects`, `dialects-hard`, `single`, `languages`, `languages-topical`) to 28, 49, 36, 27 and 37 s,
side by side on a busy machine. In the test with a million clients, the reviewer's total went from 29 to 24 s, and the dialect was found after 8 epochs instead of 11.

### Quirks

The better search and scales split `single` in 3 seeds of 3. Its quirks had effect sizes up to 0.65, and had been stopped only by the valley test and a weak search.
A quirk is one token, so its shift lies in few buckets: a kurtosis of 20 to 100, against medians of 4 to 17 for dialects. Clipping the largest 5% of the shift's elements
gave a clean cut without another test, and the thresholds went from 0.3 and 0.22 to 0.25 and 0.18.

| Effect size of strong candidates | Plain (2nd to 98th percentile) | Clipped (range) |
|---|---|---|
| Quirks of `single` | 0.22 to 0.58 | 0.01 to 0.23 |
| Quirks of `--quirk-share 0.1` | 0.20 to 0.41 | 0.01 to 0.14 |
| Dialects of `dialects-hard` | 0.52 to 0.87 | 0.29 to 0.85 |

### Boundaries

Most misses at 0.1 nats had a group, with recall 0.75 or precision 0.6: under hard labels, a dozen of the parent's clients confirm one another.
Mean recovered on six seeds, one change at a time:

| None | Soft labels | Soft labels with the supports as prior | The same, tempered | The parent's whole sample | Ridge 1.5 | Threshold by unequal variances |
|---|---|---|---|---|---|---|
| 28.5 | **29.2** | 28.8 | 27.7 | 28.5 | 28.5 | 28.5 |

Thresholds of 3.5 and 14.5 gave `--tokens 200` 1.3 more groups and no more recovered (24.8 against 25.2), and `languages-topical` 19 or 20 groups. They stay at 4 and 16.5.

### Bugs

- A group that had outgrown all its neighbors was never tested again, and kept a boundary from the time when it held several communities.
- A few misassigned clients keep a departed group active while its members expire. Each passed test reset the count of expired members, so the
  failing one called it a merge: 5 of 24 departures. Counting absent members too, and resetting only for new arrivals, retired 30 of 30.
- With one bucket at 400 times the rest, or a common mean of 100 times the norm, 8 bits left `dialects` 8 and 14 communities. With 8 more bits for such members, both give 30.

## Not solved

**pt in `languages-topical`.** Its 60 clients appear to cover few topics, and the nearest neighbor of three quarters of them is Brazilian.
Leave-one-out precision at 80% recall, with the true labels; recovery needs 0.70:

| Method | Precision |
|---|---|
| Ridge regression | 0.76 |
| 13 other scales or choices of tensors | 0.73 to 0.78 |
| No sketch; raw bigram frequencies | 0.80; 0.76 |
| Covariance pooled with other languages | 0.77 to 0.81 |
| Cosines, tanh, signs, a radial kernel | 0.78, 0.81, 0.84, 0.70 |
| Partial correlations clipped at 3 or 4 deviations, so that no single neighbor decides | **0.96 to 1.00** |

So my earlier claim that the signatures do not hold enough was wrong: pt can be classified. What fails is finding it without labels.

- With clipping, relabeling from the truth keeps 41 to 52 of 58 clients. The search reaches a pure 23 to 25 at the end of the trace, and nothing at 55 hours.
  Searches for a fixed size sometimes reached 40, always among the weakest fifth of their results.
- Its separation is 3.6 to 4.5, and 19 to 24% of its clients have their nearest neighbor inside it. German, French and Czech each have topics with about the same two values.
- None of these found it reliably: subtracting each client's 3 to 30 nearest neighbors (precision falls to 0.4 or less), penalizing neighbors that share a label,
  removing the leading principal components or the neighbor graph's smoothest eigenvectors, independent components by skewness (25 of 58 at best),
  and the directions along which neighbors differ most (13 of 58).

A second attempt ran in NumPy on snapshots of the true languages, seeds 1 to 3, without a replay. The seeds share their clients, so there is one positive example.
An affinity is a partial correlation at ridge 0.2, clipped at 3 deviations. A false candidate has fewer than 10 pt clients.

- **Eigenvectors fail.** The 58 extreme clients of the 20 leading eigenvectors included at most 15 of pt. I tried ridges of 0.1 to 2, clipping at 1 to 4 deviations, and zeroing the closest pairs.
- **Damping reaches pt.** Start from every client's 7 nearest neighbors, grow to 42 clients while moving the labels a quarter of the way in each pass, and finish with soft labels.
  This gives about 720 distinct candidates, and costs 2 to 4 s of CPU for 1,000 clients. A whole replay takes 37 s now.
- **A dialect is not a more uniform affinity than a topic.** Of 11,572 false candidates of 42 clients in five languages, 82% had a higher median affinity than
  the median pt candidate. Without the close pairs, by seven definitions, 52 to 61% had a higher standardized sum. None of 32 statistics separated by itself.
- **The outside neighbors say most.** A pt client's nearest Brazilian neighbors have a large partial correlation with the candidate, which clipping removes.
  That loss, relative to the members' score, was 0.39 to 0.50 for pt. False candidates reached 0.42 in groups of 1,000, and 0.57 in a group of 500.
  I multiplied it by the strong affinity that crosses the cut, and by the members' score margin over their nearest neighbors.
  The product was chosen after seeing the labels, and still overlaps: false candidates in nine languages reach 0.84.

| pt clients / all clients inside; recovery needs 47 and 70% | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| The best candidate, selected with the true labels | 43 / 47 | 41 / 67 | 42 / 51 |
| Its product; that of the best candidate at 60 hours | 1.16; 0.68 | 0.83; 0.65 | 1.23; 0.63 |
| After linear relabeling with soft labels, against 576 of the parent's clients | 38 / 67 | 38 / 57 | 41 / 64 |
| The same, from the true labels | 54 / 81 | 48 / 67 | 52 / 79 |
| From the true labels, against the whole parent | 50 / 95 | 52 / 103 | 50 / 96 |

The last three rows approximate the fit of a boundary. So a search and a statistic would not suffice: the boundary's labels would need the clipped scores too.
So would the merge test, since the linear separation after relabeling is 3.4 to 4.1, and a group needs 3.4 √c, about 5.5. The code is unchanged.
I did not try collapsing each topic to one point, or predicting one connected component of a candidate from another.

**Bursty clients.** In one `--shape sparse` run (seed 7), a dialect's group kept 17 of its parent's clients. They were so much nearer to its centroid that the boundary was not consulted.

Confirmation by reported losses was not built. A topic's clients would also gain from a model of their own, so I expect losses not to separate the two
cases; that is reasoning, not a measurement. It would also need clients to evaluate two models.

## Doubling was removed

In a 30-minute soak with 30 hidden groups, the reviewer made about 600 splits and 360 merges. In `acfl bench`, two clients sometimes share half
of their personal noise, and the sample retains such pairs. Doubling grew them into chains of 8 to 12 clients that passed every test.
None of the recorded workloads showed it; their groups are far smaller.

| `acfl bench --clients 200000 --rate 2500 --duration 85s --parameters 5000`, one node | Splits |
|---|---|
| Before the second version of the search | 0 |
| With doubling | 16 |
| With doubling, and independent noise | 0 |
| Without doubling | 1, 0 |

The [ablation](grouping-ablations.md) had found no gain from it once searches start from the latest arrivals.

## Third round

Replays without training again, unless a regret is given.

### Retention of close pairs was removed

The false split that remained under `acfl bench` recurred in process, in one of two runs of 200 epochs. Its 8 clients were three unrelated clusters of 3, 3 and 2,
with cosines of 0.25 to 0.5 inside each and 0 between them. Retention had filled a quarter of the sample with such clusters, at affinities of 4 to 6.
`dependence` is a median, so it stayed at 1.05. Any large population with rare similar pairs would do the same.

Retention also gained nothing. Among a million clients, the dialect of 0.1% was found in the same epoch with and without it, in all six settings:
30 to 200 communities, squared shifts of 0.05 to 0.15, and exact or noisy example counts. Without it, neither in-process run had a false split.
A 30-minute `acfl bench --clients 200000 --rate 2500 --parameters 5000` on one node had no split, and no event after 18 s.

`TestChainsOfSimilarPairsSupportNoSplit` builds such a sample directly. With doubling, 20 of 20 draws support a split. Without it, 5 of 300 still do,
so a population in which a quarter of the clients really have one close neighbor can get a short-lived group.

### Slow communities

The two slow communities of `dialects-hard` are not close to any other. Their clients were spread over four or more groups, with 3 to 6 in each, and a split needs about 10.
The search of the latest 384 new clients covers about 2.5 hours, and so held about 3 of them.

| Change | Most clients at discovery, seeds 1 to 3 |
|---|---|
| None | 22, 37, 37 |
| Keep close pairs among the newcomers | 21, 21, 30 |
| Keep newcomers whose runner-up is almost as near as their group | 37, 37, 37. A third of all clients qualified. |
| Complete a small candidate with the clients that its centroid would win from other groups | 37, 37, 20. Small groups are searched too rarely. |
| Keep the 96 newcomers whose residuals point most directly at the mean of all centroids | 21, 17, 16. The largest group held two thirds of the 96. |
| The same, at most 8 of each group (chosen) | 22, 17, 15 |
| Also accept a proposal at separation 4 if it is spread over groups | 22, 17, 15 |

On seeds 4 to 6, which were not used for the choice, it went from 37, 38 and 41 to 21, 21 and 15. With training, the worst regret of seeds 1 to 3 is 0.009, 0.025 and 0.022 in process.
The recovered counts of the recorded workloads did not change, nor those of five kinds of mixture with seeds 21 to 24. `--tokens 200` went from 24.1 to 23.7 on nine seeds, and stayed at 24.3 on 18 others.
The cost is Galician with topics: 21 clients at discovery instead of 19, as a mean of nine seeds, and at most 28 instead of 32.

On clusters, with hard labels too, the worst regret went from 0.034, 0.019 and 0.045 to 0.010, 0.016 and 0.016.
One in-process run (seed 2) did not recover one slow community. Only 17 of its clients check in twice, so 8 foreign clients in its group are enough for that.

The final mixtures showed a second cost: up to 7 splits of 8 or 9 clients in a run, each merged into a third group an epoch later. They appear to be misassigned clients that
accumulate among the retained newcomers. Unlike the search of a group, that of the newcomers does not call `isNewCommunity`.
A replay with that call had 10 and 2 fewer events on two such mixtures, and missed a community on the third. It had no control without training, so the question is open.

One cluster run of `languages-topical` split two languages and recovered 15. In process, with seeds 1 to 10, both 0.1.0 and this version recovered 16 every time.
0.1.0 had a 17th group in three of those runs, and this version in none.

### Soft labels were removed

One pass of hard labels recovers as many, and gave the expected counts on all five recorded workloads with seeds 1 to 6.

| Mean recovered | Soft labels | Hard labels, one pass | Three passes |
|---|---|---|---|
| `--dialect-divergence 0.1`, 9 seeds | 29.1 | 29.1 | 28.8 |
| `--tokens 200`, 9 seeds | 23.7 | 23.7 | 23.7 |
| `--tokens 200`, 18 other seeds | 24.3 | 24.3 | |

### What failed

- **A lower separation.** With 200 tokens, the missed dialects have separations of 2.9 to 4.1 under their true labels, and most have a selection ratio below 0.9.
  Thresholds of 3.6 and 3.1 recovered 24.3 instead of 23.7. A threshold that falls to 3.4 as the smaller side grows from 15 to 30 clients gained 0.8 on six seeds, and nothing at 0.1 nats.
  But more clients do not help against a continuum: any cut through a uniform one has a separation of up to 3.46. Of 100 such samples of 200 clients,
  0 were split at 4, 13 at 3.6 and 39 at 3.4; with 70 clients, 6, 21 and 38. The threshold stays.
- **A better classifier.** Other ridges, clipped partial correlations, per-element scales, tanh, other noise weights and the covariance of all other groups
  raised the separation under true labels by at most 1.5%.
- **Another cost of losing a minority client.** 2 gained 0.2 to 0.3 communities on six seeds, 2.5 gained nothing beside the lower separation, and 8 lost 1.8 at 0.1 nats.
- **pt from the other languages.** A dialect might lean towards related groups, and a topic not. The 58 clients that lean most towards Galician included 16 of pt's 58.
  Within the span of all 17 other centroids, precision at 80% recall was 0.21 with the true labels.

### Not changed

- The extra group with 5% faulty clients holds those with random signatures: in one run, 96 of them and 6 honest clients. Merging it would put them into a real group.
- Four communities of 2,500 clients, each with an exponential tail towards the origin, had 1 to 3 splits when the tail's deviation was 3.6 times the noise's.
  At 7 times they did not settle: 20 to 40 splits in 200 epochs without retained newcomers, and 25 to 55 with them. A tail passes at a separation just over 4, grows, and is merged at 3.1.
