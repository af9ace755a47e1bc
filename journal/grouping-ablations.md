# What each part of the method earns

One part is removed at a time from the default configuration. Seed 1, one run each, in process. Settings were changed where one exists, and one line of code otherwise.

## Grouping

Replays of signatures without training. A cell is communities recovered / groups.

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

**Rival push and fading earn nothing that I could measure.** They stay part of the method. Fading keeps the reported support and the prior odds current,
which changed no result in these three-day traces.

Over-specified seeds are not needed to find the count either. One seed and splits reach the same groups.

## Training

`dialects` with the true groups. Mean loss over communities, in nats.

| Variant | Recorded trace | All 3 to 6 hours stale | 5% faulty |
|---|---|---|---|
| Default | 4.155 | 4.197 | 4.163 |
| No balancing | 4.238 | | |
| No staleness rule (only the epoch's own mass) | 4.210 | 17.8 | |
| No clipping | | | 21.0 |

Without balancing the largest community is slightly better (4.005 against 4.016), and the smallest quarter is much worse (4.282 against 4.125).

## Scale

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
