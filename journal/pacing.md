# Pacing

## The problem

An independent tester (a model) used a cluster as a keyboard team would. A converged group took 180 updates and released nothing.
A phone that a quota refused sent 18 check-ins in two minutes. Every check-in sent a signature, and the loss was the only metric.

The aim: a fleet ten times as active as the recorded workloads trains in at most a third of its rounds, for a mean gap within 0.01
and the same recovered communities. A deferred check-in costs the nodes under 0.3 ms. All runs shared their machine with other work.

## The rule

A client of a converged group waits for an interval after its update. That needs one stored time for each client and no counter,
and defers frequent senders first, whose updates have the least weight. A random share of invitations would defer rare reporters as often.

The interval is a share of the time since the group's trials last gained a given part of its loss, once 500 updates have followed that gain.
`scripts/multiply_trace.py` makes the traces, of 600,000 rounds. Cells are the updates in thousands, and the mean gap, for seed 1.

| Rule | `dialects` | `languages` | `languages-topical` | `dialects-hard` | `single` |
|---|---|---|---|---|---|
| No pacing | 600, 0.036 | 600, 0.038 | 600, 0.066 | 600, 0.047 | 600, 0.004 |
| 0.1%, a quarter of the time | 298, 0.032 | 400, 0.037 | 435, 0.060 | | 147, 0.003 |
| 0.5%, the whole time | 111, 0.030 | 139, 0.041 | 173, 0.070 | 139, 0.043 | 50, 0.002 |
| No pacing, at `ca54d774` | 600, 0.035 | 600, 0.038 | 600, 0.064 | | |
| **0.5%, the whole active time,** at `ca54d774` | 110, 0.029 | 134, 0.041 | 165, 0.074 | | |

The constants were chosen on these workloads, from the three settings on this page. Every run recovers the unpaced number of communities,
except the second and third rows of `languages-topical`, with 14 for 15. There German and Dutch are split by topic, at gaps below 0.
With seed 2 the third rule gives it 168 and 0.072 against 0.067, and 15 for 15. Its 0.0097 in the last row is barely within the aim.

I expected pacing to cost some loss everywhere. On the synthetic workloads it gains: further passes over the same data overfit.

### The ordinary workloads

Each has 60,000 rounds. Cells are the mean gap without and with pacing. No run recovers fewer communities.

| Workload | 0.5%, the whole time | The active time | That, after 1,000 updates |
|---|---|---|---|
| `dialects`, `dialects-hard`, `single`; seed 1 | 0.035, 0.034; 0.047, 0.047; 0.003, 0.003 | | |
| `languages`, seeds 1 and 2 | 0.055, 0.056; 0.054, 0.054 | | |
| `languages-topical`, seed 1 | 0.098, 0.099 | | |
| `languages-topical`, seed 2 | 0.091, 0.094 | 0.091, 0.094 | 0.091, 0.091 |
| `languages-topical`, seed 3 | | 0.096, 0.095 | 0.096, 0.098 |
| `languages`, nightly, seed 2 | 0.157, **0.164** | 0.157, 0.153 | 0.157, 0.155 |

Pacing defers 10 to 25% of their rounds, and 65% of `single`'s. With 1,000 updates, the tenfold `languages-topical` takes 202,000, over a third.

**The nightly trace showed a flaw.** Czech rose by 0.069. The idle day counted as time without a gain, which I took to defer its whole next night.
A gap between trials now counts for at most an hour, or the time before it, and the loss is gone.

## What else failed

- **Asking every deferred client for a trial's report.** A busy group always has an open trial, so all 453,000 deferred rounds of `single`
  downloaded four models. Now only a small group's trial, or one that is 10 minutes old, asks them. With the longer intervals, 72,000 of 550,000 received a model.
  That is still above one a day for each client, partly because the simulator counts votes only every 300 s.
- **Sizes from the support.** It sums squared gaps, so it overstates a paced group. The square roots are earned at the same rate by every client,
  and their ratio to the support follows splits and merges without further code. The reviewer and the prior still use the support.
- **Metric means that outlast the settings.** A task that is copied for an A/B test began with the original's means and client count.
  A mean now belongs to one version of the settings, and counts its distinct clients in a mask of 2,048 bits.
- **A bound on the backlog in clients.** A property test found a delay of 10^12 s after the capacity fell to 0.
- **A share of the burst for idle groups.** A low rate has a burst of one token, so they now get one beyond it.

## Capacity

Uploads follow their invitations by seconds or hours, so feedback from accepted updates would overshoot. Each node limits its invitations instead.
On 3 nodes with a quota of 100 updates a second and 600 rounds a second, clients that obey get 93 updates a second through, without a refusal.
With 550 uploads a second that ignore their deferrals, the same cluster refused 22,484 attempts in one run of 13 s.

## The cost of a deferral

These are CPU milliseconds of 12 nodes together for each request, less their idle time, with TLS and open HTTP/1.1 connections.

| Request | 1,333 a second | 8,000 a second |
|---|---|---|
| A check-in with `Prefer: return=minimal`, which needs a linearizable read (an earlier build) | 1.64, 1.71 | |
| `Acfl-Ask`, from the node's own state, with a cached token | 0.34, 0.36, 0.39 | 0.22, 0.26 |
| That, with a token that must be verified | 0.57 | |
| `GET /healthz` | 0.24, 0.27 | 0.15 |

A third run at 8,000 a second ended when the generator ran out of file descriptors.
So the aim is met only on busy nodes and with a cached token. On a nearly idle node most of the cost is that of any request: waking a thread.

## Small groups

With 500 updates for every group, the tester's own group was never deferred. Further passes over the same clients add no evidence, so a group now needs 3 updates for each client, from 100 to 500.
Ten clients that cannot gain train fewer than 180 of 500 rounds. These runs of the tenfold `languages-topical` have that rule.

| Seed | Updates | Mean gap | Without pacing | Recovered, with and without |
|---|---|---|---|---|
| 2 | 153,741 | 0.0697 | 0.0626 | 15, 15 |
| 3 | 160,851 | 0.0689 | 0.0655 | 15, 16 |

With seed 3, Galician gets its group at the same hour and has a gap of 0.038 instead of 0.076, but does not count as recovered. The large languages lose about 0.01 each.
