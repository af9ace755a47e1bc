# Replaying a trace, and comparing methods fairly

## Time

A trace spans 72 hours, and retirement and fading depend on time. The options were a scaled wall clock, or a clock that the simulator advances.
A scaled clock makes the result depend on the machine's speed, so a slow or faulty cluster would change the experiment itself.
The replay instead runs 300 simulated seconds of fetches and uploads, then flushes an epoch that advances the task time.
That is near the median time from fetch to upload (about 210 s), so a prompt update is at most an epoch or two old.

The in-process backend and a real cluster then agree. With seed 1, `dialects` gave 30 groups, 104 events and an adjusted Rand index of 0.992
in process. On 12 nodes, with the leader and four more killed during the first merges and restarted later, it gave 30 groups, 104 events and 0.993.
They are not bit-equal: a cluster orders an epoch's uploads by arrival, and its reviewer runs beside the epochs.

Training is deferred until the upload. A waiting client then holds a reference to a shared base model instead of a delta of its own.
With baselines, `languages` on 12 nodes peaked at 0.92 GB.

## Discovery time

The exact time at which a community becomes recovered needs a check-in of all its clients after every epoch. Using each client's last
assignment instead lags by days, as most clients report rarely. The report applies the recovery rule to the check-ins that the trace has anyway,
in a window of 10 distinct clients, and gives the window's start. For a rare community this can be early by the length of that window.

## What the competing methods are given

The aim is to compare groupings, so IFCA, RPCL and AFCL get the product's step rule, balance weights and clipping. RPCL and AFCL also get its signatures,
as seeds in parameter space cannot work. IFCA is told the true count. The local baseline is tuned on test data for each community.
Each method runs with two settings, and docs/results.md takes the better one. From the first run, on `dialects` (30 communities):

| Method | Setting | Groups | Recovered | Worst regret |
|---|---|---|---|---|
| FedBuff | server rate 0.25 | 1 | 0 | 0.256 |
| FedBuff | server rate 1 | 1 | 0 | 0.255 |
| IFCA | equal initial models | 27 | 20 | 0.082 |
| IFCA | initial choice by local models | 21 | 16 | 0.122 |
| RPCL | as published | 95 | 18 | 0.196 |
| RPCL | small seeds, no win weights | 29 | 20 | 0.256 |
| AFCL | rate 0.001 | 1 | 0 | 0.259 |
| AFCL | rate 0.0001 | 5 | 1 | 0.275 |

I expected IFCA to need distinct initial models, and the opposite held. With equal ones, an untrained model attracts exactly the clients that every
trained model fits badly, which acts as a birth rule. Models of sampled clients mostly come from the largest communities.

AFCL's cooperation radius is a signature's distance from its seed. In 4,096 noisy dimensions that exceeds the distance between communities,
so all seeds cooperate and coincide. A lower rate only delays that.

## Repeating the final runs

After docs/results.md was measured, the reviewer got two guards for operators' merges. I repeated eight of the 15 runs on commit `849e0ca`, with 3 nodes,
and scored them against the same baselines. All met the three verdicts. Recovery was the same, except 29 of 30 on `dialects-hard` with seed 2.
The worst regret moved by up to 0.14 (`languages-topical`, seed 2: 0.143, then 0.007) and from 0.023 to 0.040 on `dialects-hard` with seed 1, which is above IFCA's 0.029.
I did not separate the effect of the guards from that of arrival order. Either way, one run's worst regret is a noisy figure.

FedBuff's better setting was usually the higher of its two rates, so a still higher one may do better. That cannot change the ranking where there are
several communities, as one model cannot fit them all, but it may widen FedBuff's lead on `single`.
