# What each part of the method earns

One part is removed at a time from the default configuration. Seed 1, one run each, in process. Settings were changed where one exists, and one line of code otherwise.

## Grouping

Commit `7afa34d`. Replays of signatures without training. A cell is communities recovered / groups.
Lists of three values are seeds 1 to 3, or 2001 to 2003 for the mixtures (`--dialect-divergence 0.1` and `--quirk-share 0.1`).

| Variant | `dialects-hard` (30) | `single` (1) | `languages` (19) | `languages-topical` (19) | Other effects |
|---|---|---|---|---|---|
| Default | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | Late communities have their group after at most 17 clients |
| No rival push | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | |
| No fading | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | |
| No balancing | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | See training |
| No boundaries | **28 / 30** | 1 / 1 | 17 / 17 | 16 / 16 | Rand index 0.980 to 0.962 on `dialects-hard` |
| Hard labels for boundaries | 30 / 30 | 1 / 1 | 17 / 17 | **16 / 17** | Dialects at 0.1 nats: 27, 29 and 30 recovered, against 27, 29 and 29 by default |
| No search of new clients | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | The late communities of `dialects-hard` need **41 and 32** clients, not 1 and 8 |
| No starts from the latest arrivals | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | Galician with topics needs **33, 17 and 33** clients, not 17 |
| No doubling of small results | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | None, in three seeds |
| No novelty | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | Galician with topics needs **51** clients in each of three seeds |
| No separation test | **11 / 103** | 1 / 1 | **15 / 19** | **8 / 40** | |
| No evidence test | **30 / 31** | 1 / 1 | **17 / 23** | **15 / 45** | |
| No dependence | 30 / 30 | 1 / 1 | 17 / 17 | **2 / 219** | |
| No valley test | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | |
| No effect size test | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | One false split on `single`, undone later |
| No clipping in the effect size | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | `single` ends with 1, **2** and 1 groups. Strong quirks: **31, 32 and 31** groups, not 30. |
| No selection test | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | |

A large late community's count at discovery moved between 0 and 19 under unrelated changes, so I treat that range as noise.

**Rival push and fading earn nothing that I could measure.** They stay part of the method. Fading keeps the reported support and the prior odds current,
which changed no cell in these three-day traces.

**Soft labels and doubling earn nothing here either**, although each gained when it was added ([split-test.md](split-test.md)).
The soft labels' gain of 0.7 communities on the tuning seeds did not repeat on three fresh ones; they only avoided one extra group in one of three `languages-topical` runs.
The valley test no longer changes `single`. These tests may overlap, which removing one at a time cannot show; I did not remove pairs.

## Training

Commit `7afa34d`. `dialects` with acfl's own groups. Mean loss over communities, in nats.

| Variant | Recorded trace | All 3 to 6 hours stale |
|---|---|---|
| Default | 4.135 | 4.189 |
| No balancing | 4.161 | |
| No staleness rule (only the epoch's own weight) | 4.379 | 31.8 |

## First version: grouping

This and the following sections predate novelty, the clipped effect size, the variance floor of 10 and the second version of the step.

| Variant | `dialects-hard` (30) | `single` (1) | `languages` (19) | `languages-topical` (19) | Other effects |
|---|---|---|---|---|---|
| Default | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | |
| No rival push | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | None. A push of 0.2 gives the same cells. |
| No fading | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | None |
| No balancing | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | See training |
| No spares | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | See scale |
| One initial seed | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | No merge or retirement at all. The median community is found 2 to 8 clients later. |
| No noise correction | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | The median community is found 2 to 9 clients later |
| No boundaries | **29** / 30 | 1 / 1 | 17 / 17 | 16 / 16 | Rand index 0.985 to 0.976 on `dialects-hard` |
| No whitening (ridge 50) | **29** / 29 | 1 / 1 | 17 / 17 | 16 / **19** | |
| No search of new clients | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | A late community needs **60** clients, not 15 |
| No separation test | **16 / 53** | **0 / 61** | **16 / 19** | **6 / 63** | |
| No evidence test | 30 / 30 | 1 / 1 | 17 / 18 | 16 / **36** | 4 false splits on `single` |
| No dependence | 30 / 30 | 1 / 1 | 17 / 18 | **4 / 189** | |
| No valley test | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | 4 false splits on `single`, all merged again |
| No effect size test | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | A mixture with strong quirks goes from 30 / 34 to **27 / 69** |
| No selection test | 30 / 30 | 1 / 1 | 17 / 17 | 16 / 16 | None here. It is for small populations; see [split-test.md](split-test.md). |

Over-specified seeds are not needed to find the count either. One seed and splits reach the same groups.

## First version: training

`dialects` with the true groups. Mean loss over communities, in nats.

| Variant | Recorded trace | All 3 to 6 hours stale | 5% faulty |
|---|---|---|---|
| Default | 4.155 | 4.197 | 4.163 |
| No balancing | 4.238 | | |
| No staleness rule (only the epoch's own mass) | 4.210 | 17.8 | |
| No clipping | | | 21.0 |

Without balancing the largest community is slightly better (4.005 against 4.016), and the smallest quarter is much worse (4.282 against 4.125).

## First version: scale

One million clients in 10 communities, signature size 2,048, a dialect of 0.1% with a squared shift of 0.1. Epochs of 20,000 updates until it has its group:

| Variant | Epochs |
|---|---|
| Default | 1 |
| No spares | 3 |
| No sampling of the worst fits | 15 |
| Uniform sampling only | 15 |
| No retention of close pairs | 1 |
| Neither retention nor worst fits | 15 |

**Retention earns nothing here.** It is meant for a full sample that turns over many times before a dialect is found, and that case was not measured.
It and the soft labels were [removed later](split-test.md#third-round).
