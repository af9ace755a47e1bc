# Faults of the aggregator and the release check

An independent review tried variations that the tests lacked. The errors are those of the engine's quadratic test task, which starts at about 1.

## Trials that never ended

| Case | Cause | Error before |
|---|---|---|
| 6 reporters, beside a departed or non-evaluating client | Held candidates raised the quorum beyond 6 of 6. Repeats ended each trial before the day after which a majority counts | 1.0 |
| A group that never reports, beside one that does | The timeout applied only to the whole task | 0.30 after 9 days |
| Every report 30 minutes late | A trial without a vote was replaced after 10 minutes | 1.05 |

Each is now below 0.2. The day is measured on the group's list of reporters, which outlasts a trial.
Letting a majority decide as soon as repeats end a trial was rejected without a run: five fast false clients could then decide for a large group at night.

## The median of a faulty minority

20 of 100 clients sent 70% of the updates, so they were most of the last 15 clients. At 40 updates an epoch:

| Their deltas | Final error, plain median | Weighted by balance |
|---|---|---|
| Times 1e5 | 58 | 0.007 |
| Times 1e-6 | 0.95 | 0.017 |
| Growing by 5% an epoch | 97,000 | 0.010, after a peak of 0.83 |
| A growing bias within the clipping limit | 0.81 | 0.81 |

No limit on norms removes the last bias. That is left to the release check.
On nightly `languages`, three seeds have the mean gaps 0.183, 0.191 and 0.182 with the plain median, and 0.182, 0.194 and 0.188 with the weighted one.
The worst gaps are 0.48, 0.63 and 0.51, against 0.53, 0.60 and 0.49.

## Dominance

In 150 random histories, 75 releases gave one client over 41% of the change's squared norm, and up to 61%. The limit applied to the step,
which the momentum and the pull of stale bases cancel in shared rows. Taking each row's smaller norm, of the step and the change, leaves 2 releases, at 43% and 54%.
By itself it leaves the gaps on `languages` unchanged: 0.069 and 0.279. The larger of the two had several repeated clients, whose slots overstate their norms;
an exact bound would need two sums for each slot and row.
