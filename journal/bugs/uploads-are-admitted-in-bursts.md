# Uploads without a recent check-in were admitted in bursts

**Found by** an independent reviewer (a model), who ran the limiter's tests with their former workload. [The limit on rounds](../round-budget.md) caused it.

**How it showed.** Beyond the capacity, such uploads got 167 to 822 a second instead of 400, and with held updates some seconds had none.

**Cause.** Uploads had their own, larger budget: the whole of the disks, and epochs of 1.5 times the target. Without rounds to limit, that rate filled the disks in each epoch.

**Invariant.** The cluster has one rate, and one bucket over the ledger's count. Its first burst slows the rounds to a stop, and only its second sheds uploads.
Independently of the bucket, uploads are shed while the backlog takes 95 to 97% of the disks' room. The second budget and one bucket are gone.

The burst must not vanish when the rate falls, since the admitted rounds still upload. These are the variants in `overload_test.go`'s model, with 12 seeds and 1,500 offered:

| The burst | Uploads/s | Minutes under 810, of 120 | Refused uploads/s of a paced fleet that loses a zone | Tests without check-ins that fail |
|---|---|---|---|---|
| Before: two budgets | 892 | 9 | 0.8 | 3 |
| An eighth of a lifetime at the rate, or of the last seal's backlog | 903 | 5 | 0.2 | 2 |
| A quarter of that backlog alone | 902 | 4 | 0 | 1 |
| An eighth of that backlog alone | 904 | 3 | 0 | 0 |
| **A sixteenth of a lifetime, or an eighth of that backlog** | 902 | 4 | 0.5 | 0 |

The backlog alone would leave almost no burst after an empty epoch.

`scripts/measure_zone_loss.py` ran at half the groups and parameters, with links of 100 Mbit/s, 0.4 cores and 1,300 MiB of disk a node, and 110 uploads offered.
These are the 150 s with a zone down and two starved nodes, in their order. All were verified. The machine had a load of 35 to 84 on 32 cores, and other tests shared the runs' six, so only large differences count.

| Build | Uploads/s | Worst 10 s | p99, s | Refusals |
|---|---|---|---|---|
| Before, `a4d1951b` | 97 | 19 | 11.5 | 6,670 |
| After, `aa5a18c5` | 103 | 52 | 10.3 | 6,464 |
| After, with `--paced` | 69 | 0 | 59 | 10,081 |
| Before, with `--paced` | 51 | 0 | 95 | 20,187 |
| After | 109 | 70 | 6.1 | 188 |
| Before | 90 | 1 | 13.4 | 10,325 |

The paced fleet offers three times as much, and saturated the links before the fault in both builds. That is the known issue of saturated links.

**Failed attempt.** I first kept a bucket for uploads beside that for rounds, both at one rate. The second forgets what exceeds its burst, so the first filled, and refused thousands of uploads a second.

**Cost.** After a fall of the rate, only two bursts of the invited phones pass at the former rate. They used to pass at up to 1.5 times the new one for any time.

**Tests.** Five tests of `limiter_test.go` now run with and without check-ins. The latter is their workload of `fa3269b0`, with the same limits.
