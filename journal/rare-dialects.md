# Rare dialects in a large fleet

## Problem

With a million clients with topics, 6 of 8 dialects of 0.05% were found in 40 minutes (seed 11).
Unless noted, figures are from single in-process replays of that workload's signatures, without training.

The two missed dialects report at half the rate, so about 190 of their 500 clients appear. They are also the faintest: a squared shift of 0.06, against 0.08 to 0.12.
The cost was not the cause. Their parents' samples held 5 to 9 of their clients, and the search needed about 12.

## What each change gains

The rows are cumulative. Cells are the minutes until each of the two had a group.

| Change | First | Second |
|---|---|---|
| None | 29 | Missed |
| Three quarters of a sample are outliers, the memory is divided by support, and a pending split is tested once it could be conclusive | 19 | 40 |
| Outliers are chosen by precision too, the search grows a set from every client, and 4 clients start a pending split | 17 to 23 | 13 to 30 |

The last row's range covers a draft and the landed code. Its parts were measured offline, on samples with 60 reporting clients of one dialect:

| Part | Without | With |
|---|---|---|
| Precision in the priority: the separation under true labels | 2.7 to 4.6 | 4.0 to 7.2 |
| Sets of 3, 6, 9 and 9 from every client: the dialect is among the 32 starts | 3 of 8 | 7 of 8 |

With training, on a new seed, all 8 dialects were recovered. That build cached signatures in 8 bits, skipped the clients' local baseline, and dropped uploads after minute 40. No run was on a cluster.

## What failed

- **A better measure of misfit.** Whitening, removing 16 to 1,024 principal components and the L1 norm changed the dialect's count among 1,300 outliers by a few clients, or lowered it.
- **Retaining clients with close neighbors.** Topics have closer ones.
- **A standard error that does not grow with the separation.** Three topics of 13 to 17 clients were split off in 7 minutes.
- **The exhaustive search in a complete sample.** With 40 tokens a client, one community had 2 to 5 groups instead of 1 to 3.
- **Evicting the outliers of a dropped split** saved 6% of the tests, and evicted some of the dialect's clients too. It was deleted.
- **A more lenient first boundary** for a pending split gained about 2 minutes.
- **Wrong guess: outliers move the parent's centroid.** In one replay a dialect's nearest group was no longer its parent, so it lost that boundary and 40% of its clients.
  The message of commit `ddac2da` blames the outliers, but they move the centroid by only 0.03 squared radii.
  The rival push is the likely cause: it moved a synthetic dialect's centroid by 0.29, at a shift of 0.4. That replay was not repeated.

Confirmed groups are no longer pushed. With training, seed 1, the mean gaps of `dialects-hard`, `languages` and nightly `languages` rose by 0.002, 0 and 0.003.
The worst rise on `dialects-hard` went from 0.075 to 0.134, and replays at `--dialect-divergence 0.1` recover 27 instead of 28.

## An elongated community

Seed 22 undid 10 of 31 splits; the earlier reviewer has the same loop. One community varies along one axis, and its tail is nearer to unrelated centroids.
The tail was split off from those groups, won a third of its own community, and was merged into it.

| Attempt | Result |
|---|---|
| No rival push; no spares; a spare's clients also pull their group | The loop remains |
| Test the child against the group from which it would win most clients | It remains in 2 of 3 replays |
| Include those clients in the test | It remains. The test refuses the right group, but another one often had more such clients |
| Test against every such group (chosen) | 1, 1 and 4 of 20 splits undone, none of them such a tail |

The tail is still served by the wrong groups. In one of those three replays it took over a dialect's group, which was merged in minute 20.
A boundary between a group and those whose clients it wins would fix both. It was not built.

## The communities check

`acfl verify`'s workload was replayed in process about 3,000 times. The check failed in 4, and a simpler copy of it reproduced the failure of seed 14700. The cluster kept its promises in each.

| Case | Change |
|---|---|
| The first review comes after about 900 updates, not 5 epochs. Until then a seed can hold a dialect and a busy client of its parent, so the share in a window varies widely | A community that stays in an unreviewed group has not lost it |
| A community of under 8 clients holds a seed until the first review (3 cases), or sends half of the updates of the group that it shares (1) | Such a community neither owns a group nor takes one |

The four pass now. No larger series ran with the final check.

## A million clients

The runs below have 30 communities with topics, of which 8 are dialects of 0.05%.
A million clients send 667 updates a second, in process. A replay has the same signatures and traffic, without training. Seed 11 was used for the design, and seed 22 after its first row.

| Seed | Run | Commit | Groups | Dialects recovered | Last found after | Splits | Undone |
|---|---|---|---|---|---|---|---|
| 22 | Training, 40 minutes | `ddac2da` | 32 | 8 | 13 minutes | 31 | 10 |
| 22 | Three replays, 20 minutes | `8afb845` | 30, 30, 29 | 8, 8, 7 | 20, 20, 13 minutes | 20 each | 1, 1, 4 |
| 11 | Replay, 40 minutes | `ddac2da` | 30 | 8 | 30 minutes | 13 | 0 |
| 21 | Replay, 40 minutes | `e56662a` | 30 | 8 | 24 minutes | 15 | 0 |

Seed 22 has 8 communities that report at half the rate, instead of 3, and an elongated community. Its run with training lacks the test that keeps such a community's tail from being split off.

```sh
acfl simulate --in-process --clients 1000000 --min-community-size 500 --topics 200 --seed 22 \
  --slow-communities 8 --hours 0.6667 --checkins 1740000 --epoch-seconds 2 --max-stale-hours 0.1
```

The simulator keeps each client's signature, which takes 16 GB for a million.
