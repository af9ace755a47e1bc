# Telling a dialect from a topic

## Problem

The starting recipe compared a leave-one-out Euclidean separation with one threshold. A high threshold swallowed small dialects.
A low one split `single`, and gave 31 to 62 groups on `languages-topical`.

Unless noted, the figures are from replays of cached signatures without training (about 30 s a run). The thresholds were chosen on the five
recorded workloads and on generated mixtures with seeds 1 to 3, so those are not fresh data. The last section is.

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

## Not solved

**pt in `languages-topical`.** With the true labels, leave-one-out precision at 80% recall is 0.69 to 0.75 for ridges from 0.05 to 1.5, and
recovery needs 0.70. Relabeling from the truth drifts into topics. I do not expect an unsupervised linear test on these signatures to find it.

Confirmation by reported losses was not built. A topic's clients would also gain from a model of their own, so I expect losses not to separate the two
cases; that is reasoning, not a measurement. It would also need clients to evaluate two models.

## Fresh mixtures

Generated after the method was frozen, seed 101, one run each. Every run had at most 1 event in its last day, and every late community had its group by its 24th client.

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
