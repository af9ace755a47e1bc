# Groups without reports overfitted

**Found by** the developers (K24), on the neural benchmark. It also shows in ten seconds on a generated mixture whose few clients repeat short texts for 40 days:

```sh
acfl simulate --in-process --unchecked-share 1 --communities 4 --dialects 0 --min-community-size 15 --hours 960 --checkins 8000 \
  --epoch-seconds 3600 --seed 1 --clients 80 --tokens 200 --community-divergence 0.3
```

| Clients, tokens, divergence | Groups | Mean loss before, after | Worst excess before, after | Local-only loss |
|---|---|---|---|---|
| 80, 200, 0.3 | 4 | 4.64, 4.17 | 0.52, 0.04 | 4.24 |
| 120, 60, 0.2 | 1 | 5.06, 4.31 | 0.78, 0.03 | 4.32 |

**Cause.** Several groups were pulled only toward each other. A single one was pulled toward the initial model, but by a weight that falls with its squared distance, so the pull vanished as it overfitted.

**Fix.** Every unchecked group is also pulled toward the initial model. That model counts as the variance of the group's signatures over their squared mean, at most 20, among all clients of the task.
The ratio does not depend on how far the model has moved, and the weight is negligible in a large task. It fades if the model is beyond 2.5 deviations of the clients' targets, so noisy signatures hold nothing back.
Tests: `TestUncheckedGroupsDoNotOverfit`, `TestNoisySignaturesDoNotHoldModelNearInitialOne`.

**Cost.** An unchecked release reads the initial model and makes three more passes over it. The neural benchmark was not rerun.

**What remains.** With 40 clients of 60 tokens the excess falls from 0.29 to 0.09, which is still above 0.05. That part of the first test is an expected failure.

**Failed attempts.** A limit of 100 clients instead of 20 leaves that excess at 0.09. A stronger pull removes it, but also most of what a task with noisy clients can learn:

| Multiple of the pull | 1 | 2 | 3 |
|---|---|---|---|
| Excess in the test | 0.089 | 0.012 | Not run |
| Excess in a similar mixture, with seed 2 | 0.193 | 0.067 | 0.043 |
| Error of 40 devices whose fixed optima scatter by twice the distance from the initial model | 0.33 | 0.64 | 0.72 |

The pull also [held back clients with new data](initial-pull-stops-learning-from-new-data.md), which is fixed.
