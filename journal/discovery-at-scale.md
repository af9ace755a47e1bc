# Discovery of a thousand communities

## Problem

With 1,000 communities of Zipf sizes and 667 updates a second, 0.3.1 had 273 groups after 6 minutes. The target is 95% of 240 communities in 5 minutes, and of 1,000 in 20.
The machine was shared, and usually overloaded. In process the figures are in task time, which load does not affect. Each run was made once.

```sh
go test ./internal/tools/simulate/inprocess -run ManyCommunities -v -zipf-signature-size 4096 -zipf-communities 1000
AGE=0 LOCAL_NODE_COUNT=3 GROUP_COUNT=1000 PARAMETER_COUNT=10000 RATE=667 DURATION_S=360 \
  CONFIG_SED='s/^max_groups = .*/max_groups = 1500/' scripts/measure-load acfl --clients 200000 --checkin-rate 0 --census-interval 20s
```

## Roofline

The community of rank `r` sends `667 / (r H)` updates a second, where `H` is 6.06 for 240 communities and 7.49 for 1,000. The reviewer gets 77% of them.
A split needs 5 distinct clients. In a fleet that exceeds the sample it needs 16, since a candidate is first confirmed on later clients.

| Communities | Rank at 95% | Sampled updates a second | 5 updates | 16 updates | Measured in process |
|---|---|---|---|---|---|
| 240 | 228 | 0.37 | 14 s | 43 s | 30 s |
| 1,000 | 950 | 0.072 | 69 s | 222 s | 200 s |

Those are means, and repeated clients add to them. The sample is complete for a part of the run, so the results lie between the two bounds.
The arithmetic is small beside that. One search of 2,048 clients takes 14 billion multiply-adds, and the tests of one split about 0.2 billion.
All 1,000 splits and 20 such searches are 480 billion, or 190 s of the searches' budget and about 25 s of one core.

## Cause

A client without a group is nearest to the centroid with the least norm, which is that of a mixture. So one group ended with nearly all remaining communities. A trace showed five limits:

- A review gave a group one child, and a group that had got a child was not searched in that review.
- A search tried 32 starts, although its 2,048 clients had hundreds of communities.
- Searches of pure groups, which find nothing, took the budget. The mixed group was searched once in 30 to 50 s.
- The design effect, which discounts clients that share a text, was 1,300 to 2,000 in the mixture. Only a separation above 60 passed. The manual already said "up to about 30".
- The work of a test grew with the group count, and the schedule's with its square.

## Changes

These are the communities recovered after 120 s, of 1,000, in the order in which the changes were made.

| Version | Recovered |
|---|---|
| 0.3.1's reviewer | 187 |
| Many children in one review; tests examine only related groups; members compete only against changed seeds | 263 |
| Also: the search continues while it succeeds; productive searches go first; a pending split is first tested against 96 clients | 377 |
| Also: the design effect is at most 30; a group is searched in the review that splits it | 520, and 967 after 200 s |

| The last version without | Recovered after 120 s |
|---|---|
| Nothing | 520 |
| Many children in one review | 135 |
| The limit of the design effect | 261 |
| The continued search | 328 |
| Related groups and changed seeds, so that every test and competition has all groups | 396 |
| The quick first test of a pending split | 501, and 95% after 200 s |
| The order of searches | 502 |
| Both of the last two | 493, and 95% after 210 s |

Both were therefore removed. Real nodes then had only 820 communities after 340 s, so the order was restored, and the next run reached 95% after 260 s again.
That is one run of each on a loaded machine, so the cause is not proven. The quick test stays removed.

The wrong guess was that the second row of the first table would suffice. Reassigning members had been 83% of the reviewer's profile, and many children at once looked like the cure, but the search rarely ran and then found few candidates.

Two costs were outside the reviewer's budget. Every group has a boundary against the largest one, so a check-in of that group evaluated all of them: 19% of the profile with 240 groups.
It now evaluates the 32 nearest, which changes nothing in a task with fewer. And the schedule found each group's neighbors by three scans of all centroids; one Gram matrix replaces those.

A larger budget was rejected without a run. Under load the budget is always spent, so it would cost every leader CPU time for ever.
The sample has 544 KiB for each group beyond 300, since 160 MiB would leave each of 1,000 groups 29 clients, too few to keep a faint dialect. That was not measured.

## Results

| Run | Communities | 95% after | Reviewer |
|---|---|---|---|
| In process | 240 | 30 s (0.3.1's reviewer: 80 s) | With the quick test |
| In process, a squared shift of 0.15 instead of 1.2 | 240 | 60 s | With the quick test |
| In process | 1,000 | 200 s | Final |
| In process, epochs of 30 s | 240 | 120 s | With the quick test |
| In process, epochs of 30 s | 1,000 | 360 s | Without the order |
| 3 nodes, 10,000 parameters | 240 | 40 s | With the quick test |
| 3 nodes, 10,000 parameters | 1,000 | 260 s; 991 after 380 s | Final |
| 3 nodes, 1.4 million parameters, 100 updates a second, with held updates | 120 | 100 s | With the quick test |

With 1,000 groups the leader took 0.3 cores and 1.1 GB more than a follower. The p99 of a check-in was 0.36, 0.63 and 2.0 s in three runs, at a rising load of the machine.
Competition is then 14% of the nodes' CPU time, since each signature meets 4 MB of quantized centroids.

## Model quality

These runs had all clients report, with `--no-pacing` and the quick test. Parentheses have the figures of [the matrix](deployed-loss-matrix.md), which also precede the rounded models.
Every run recovers as many communities as before.

| Workload | Mean gap, seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `dialects` | 0.0342 (0.0351) | 0.0356 (0.0352) | 0.0347 (0.0344) |
| `dialects-hard` | 0.0473 (0.0474) | 0.0456 (0.0458) | 0.0467 (0.0457) |
| `languages` | 0.0535 (0.0550) | 0.0541 (0.0528) | 0.0545 (0.0569) |
| `single` | 0.0030 (0.0029) | 0.0038 (0.0031) | 0.0032 (0.0030) |
| `languages-topical` | 0.0964 (0.0976) | **0.1003** (0.0901) | 0.0964 (0.0956) |
| That without the quick test and the order, against the commit just before this work | 0.0959 (0.0937) | **0.0963** (0.0912) | 0.0964 (0.0959) |

- `languages-topical` is 0.003 worse on average, and has 33, 33 and 36 groups instead of 32. With seed 2 the miss was mostly British English, whose gap is 0.07 to 0.17 in different runs.
- With seed 1, its Catalan is **0.061 above the initial model** for two hours, where the limit is 0.05. The first review merges its 9 clients into a foreign group, whose head some devices accept on their own topic.
  Before, they went to an unused seed. It is the same without the offer of entries that have no anchor.
- Without reports, `dialects` and `languages` have 0.0474 (0.0476) and 0.0756 (0.0757) with seed 2. The nightly copies were not run.
