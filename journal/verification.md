# Checking exactly-once in the parameters

## Problem

The ledger's counters and tallies can all be right while an update is missing from a model, or is in it twice.
So the check must read the parameters. But an update's coefficient depends on balancing, staleness and clipping,
merges rescale whole models, and the check has to run with the default settings.

## Options

| Option | Outcome |
|---|---|
| Settings that make every coefficient 1 | Rejected: it tests another product. |
| Recompute the coefficients from the receipts | Rejected: a second copy of the step rule, which changed twice while this was written. |
| Reuse parameters, and compare consecutive models | Rejected on paper: each merge needs its weight solved by least squares, and float32 loses a coefficient of 1e-5 beside one of 0.5. |
| One parameter for each marked update | Chosen. |

A parameter that only one update touches keeps its full relative precision under any scaling. Splits copy it and merges mix it,
so its maximum over all groups rises once and never returns to zero. Only the changes of that maximum are stored.
At 667 check-ins a second for 225 s the tool's peak memory was 302 MB. The cost is coverage: such a run marks one update in four.

That misses an update summed twice within its own epoch, because one rise looks like another. `mark_weights` compares updates that share an epoch,
a group and a base model. Removing deduplication showed why it is needed: `marks` found nothing, since the parallel copies all landed in one epoch.

Wrong guess: that the coefficient is at most proportional to the balance weight. A fault-free run gave 132 violations in 1,294 pairs.
An update's own weight was left out of its staleness, so the heavier update's rate was up to 1 + 1/`step_damping` times the lighter's.
The check now bounds the ratio of rates on both sides, which detects a doubling of either update.
Since the step rule gives like updates equal rates (`step-rule.md`), the bounds are 0.99 and 1.01; they were 0.99 and 1.75.

## Served models

Release 0.2.0 checked only the working model, which no client receives. `TestSchedule` passed with each of four planted bugs: releases that change nothing,
releases that apply earlier buffers again, a merge that drops a served model, and a child that releases its parent's buffer.

| Option | Outcome |
|---|---|
| Counts in the ledger: applied = buffered + released + removed | Built, and not enough. It stops a miscount before publication, but all four bugs can be planted in the vectors with the counts intact |
| Require a released mark to be non-zero somewhere, or positive in the final model | Rejected on paper. The prior copies every mark into every group, so a dropped model's marks return |
| Recompute the step | Rejected: it is a second optimizer, and the first one changed twice meanwhile |
| Compare the set of non-zero marks with the receipts and the unreleased count, at every version | Chosen (`served_marks`). A step is linear in deltas and earlier models, so a mark must appear in its own group first. It finds three of the four |
| Compare the rate of a release's marks with that of the previous release's | Rejected on paper. A momentum of `b` gives the ratio `b`, so any bound is a constant of the step rule |
| Compare it with the mean rate of all earlier marks, once they are 20 times as many | Chosen (`served_steps`). The median was -0.016 and -0.014 in two correct runs, and 4.7 with the bug; the bound is 0.5. Single steps of correct runs reached 0.33 |

A buffer that is applied exactly once more is indistinguishable from momentum by these checks. Only the ledger's counts and the engine's tests cover it.
Judging each group separately left 0 and 9 observations in two schedules, since the operator ends most groups early; the steps of all groups are now pooled.

The check found a real loss in 1 of its first 20 schedules. The bound on one client's share of a step gave up on sparse deltas and set the whole step to zero,
while the seven updates counted as released. The counts and the working model were right.

A child that releases its parent's buffer escaped in 2 of 4 runs, since it showed only if the child released first. Two groups that release one mark at the same version are now a violation too.
It still escaped in 1 of 6 runs, so it has a scenario of its own: after each split of a group with a buffer, one burst of updates makes both sides release together.
It still escaped in 1 of 6 runs: the parent usually releases first, and the operator merges most children back within a few epochs.
Delaying the parent's uploads for 9 s after each split did not help (1 of 5), and was dropped.

For the release check, three communities report a loss that is a hash of the model's body. So all clients agree, the verdict does not depend on training,
and a checker can recompute it from the digest of any served body. The differences are too small for a reset, which would drop marks, so `verify` does not exercise resets.

## Planted bugs

They were text replacements in named files, each with its own build. Moving a function to another file broke its patch, as did renaming a local variable.
Each is now a Go wrapper of one function, which an overlay adds to the package while it renames the original. One build holds them all, and an environment variable selects one.
A test in the ordinary run compiles them. Each schedule lasts from 20 to 180 simulated seconds instead of 180, by how often its bug can take effect.

A passing mutation test does not show how nearly it failed, so I counted the violations in each run. Five schedules could miss their bug; the rates are estimates from these counts.

| Planted bug | Former schedule | Miss rate | Present schedule |
|---|---|---|---|
| Local reads | `partition-leader`, 180 s: 1 to 9 violations in 6 runs | 1% | `flapping-partition`, 120 s: 13 to 218 in 6 runs. `partition` for 60 s gave 0 or 1 |
| Every trial releases | `kill-leader`, 60 s: 1 to 9 violations in 17 runs | 1% | `clock-skew`, 180 s. Half of that gave 3 to 10 in 6 runs |
| Early collection | `kill-leader`, 90 s. A third of that missed it in 3 of 20 runs | 0.3% for each node count | 180 s. `kill-all` was no better: 4 of 30 |
| Buffers released again | `kill-leader`, 160 s: 12 to 28 observations in 6 runs, of which the check needs 5 | 0.1% | `clock-skew`: 33 to 39 in 3 runs |
| No deduplication | `kill-leader`, 30 s: 4 to 18 violations in 22 runs | 0.1% | 60 s |

## The fence model

`models/fences/fences.pml` first held payloads and blobs in one search, which had not ended at 8 million states.
They do not interact; apart, the largest search has 649,399 states and takes 2 s.

- It found a hole before the node first ran. A wiped node keeps its node ID, so the membership generation does not change,
  and it voted again once it had every blob. Unpublished payloads that had counted it were then one holder short, and a second wipe lost them.
  Waiting for the open epoch is not enough either, because an attempt in flight can be accepted one epoch later. The node now waits for both.
- 13 of the 14 fences are needed. The generation in `Publish` is redundant: the flush before a membership change outdates every earlier `Publish`.

## What the runs found

| Finding | Cause | Change |
|---|---|---|
| With no fault, at 667 check-ins a second, 7 of 8 orthogonal communities were merged into one group | A pair test against a nearly empty sample failed, and that counted as evidence for a merge | The reviewer was fixed |
| A merge could erase one side's updates (by reading the code) | The fold weight reaches exactly 0 or 1 in float32 | It is clamped |
| Requests in progress when the quorum was lost waited 5 s for their 503 | Only new requests checked the quorum | They are canceled |
| Publication stalled in 1 of 60 schedules | The leader of 3 nodes was rolled back, which no peer can detect, and a second node was destroyed 1.3 s later: two disks of three | A documented limit. The injector waits two publications after a rollback. |

## Mistakes in the tests

- **The load collapsed by itself.** It hedged after 500 ms with no limit on attempts. One paused leader filled the load machine's link with retries,
  and it never recovered: 44,450 of 200,100 arrivals were acknowledged, with 1.2 million timeouts and 4.3 GB of memory, while the servers were at 35% CPU.
  With at most 32 attempts for each node, sent to the least busy one, the same faults on a shorter schedule gave 138,948 of 150,075; the rest arrived with no majority up.
- **A failure was first blamed on the workload.** See "An operator's merge" below.
- **Ownership had no hysteresis.** A group's share went from 0.83 to 0.78 by sampling noise, across the one threshold of 0.8 (1 of 140 schedules).
  Two earlier failures in 80 schedules printed too little to be diagnosed, and did not recur in 8 reruns. With a threshold of 0.55 for keeping a group, 200 of 200 passed.
- **One window of ownership counted as having a group.** In the first epochs a community can hold a seed and then move with no event (2 of 8 runs).
  A loss now counts after 5 epochs, or at any age if the reviewer's merge caused it.
- **A delay in the simulated fsync of Pebble's log hung 1 schedule in 10.** Pebble rotates its log under a mutex, and `testing/synctest` does not advance
  its clock while a goroutine waits for one. Only segment files are delayed now, so a slow log is tested on real machines only.
- **A removal was confirmed on one lagging node**, and the test then stopped a node that still voted. It now asks every founding node.
- **An unconditional publish rarely does harm by itself**: a deposed leader cancels its proposal. The planted bug comes with a second edit that makes
  a late `Publish` race with an epoch, and a control shows that this edit alone is harmless.
- **That race was at first in every fifth epoch, and the planted bug escaped in 1 of 47 runs, and in 1 of 151 with logging.** The checks were not at fault: the bug never ran.
  A new leader has no earlier `Publish`, and the planted bug excludes one that holds an operation, so only 0 to 10 races a run took effect (5 on average).
  The race now recurs in every epoch that has updates until one takes effect. The checks must find one lost epoch instead of five, and the control races throughout.
  It was found in 150 of 150 runs.

## An operator's merge of unrelated groups

When the operator merged two orthogonal communities, the smaller one drifted into a third group and trained its model: 2 of 4 runs failed.
A spare seed won its clients, so the merged centroid was pulled by the larger community alone.

| Attempt | Result |
|---|---|
| Weight the merged centroid by support | 3 of 6 runs failed |
| Merge two close dialects instead | Passed, and was rejected in review: it hid a fault of the system |
| Mark the group as composite: plain mean, and no spare wins its clients | 1 of 5 failed. An old linear boundary runs through a cluster that it was not fitted on. (The unfixed code passed 5 of 5 beside it, so these runs resolve little.) |
| Also cross no boundary out of a composite group | 0 of 10 failed. Chosen. |

Only an operator's merge of distant centroids sets the mark, so the reviewer's own results are unchanged.
`TestOperatorMergeOfDistantGroupsKeepsItsClients` fails in epoch 16 without it.

The whole fault list at 2,500 check-ins a second then still gave 2 violations in 9,996 observations. The operator had split a composite group two epochs
after its merge. The search found no supported partition, and the fallback halved the sample with a separation of 0.3, so the sample held almost only one community.
Both halves followed that one, and the other had no group for two epochs. Such a split is now refused, and the same run gave 0 in 11,427.
Why the sample was so one-sided was not established; two local runs did not reproduce it.

### Merges in quick succession

In the soak of `fbdee7b`, an operator merged two unrelated groups every minute and pinned none. The reviewer made 42 splits for those 28 merges.
Most came within 10 s, but five of over 300 clients came 36 to 72 s after the operator's latest command.
Once, about 15 clients were split off one of two merged groups and merged into the other, seven times in 40 s, until the operator merged one of the two again.
So one community was probably served by both. The likely cause is the search of the newcomers: its split leaves the parent's mixed centroid in place,
and [does not check](split-test.md#slow-communities) whether the clients belong to a third group. That was not confirmed, and the code is unchanged.

## Runs on 12 machines

| Commit | Load | Result |
|---|---|---|
| `849e0ca` | The fault list, with a power loss of the leader and 5 machines destroyed | No check failed |
| `9d05ba2` | 2,500 a second, 50,000 parameters, 480 s | No check failed over 959,724 updates. The median latency was 1.3 s, and a fifth of the check-ins were abandoned |
| `882f1b6` | 3,333 a second, 20,000 parameters, 420 s | See [below](#faults-of-011-on-twelve-machines) |

The second run probably saturated its one load machine, which by calculation sent 240 MB/s with F32 signatures. `--encoding i8` now covers the signatures too.

In the third run, one wiped node was restarted before its old process had released the port, and stayed down for 52 s. The rollback fell into that time.
Three observations were not explained, though none broke a promise:

- Three receipts arrived 1 to 3 s after the sixth node lost power.
- The median latency rose to 0.6 s between the leader's pause and its successor's kill, with all nodes up.
- With 5 machines destroyed, acknowledgments stopped once for 0.6 s without an election.

Ten of its 23 leader changes were handovers, since every restarted process may make one. Each drops the reviewer's sample.

Single situations, at `849e0ca` or earlier, with 50,000 parameters:

| Situation | Load | Result |
|---|---|---|
| The leader loses power, is killed or is paused | 667 to 2,500 a second | No acknowledgment for 0.5 to 0.7 s (7 losses) |
| 5 nodes down | 667 a second, i8 | All acknowledged. The p99 of each second is 319 ms as they fail, and then 58 to 249 ms |
| 5 nodes down | 667 a second, f32 | All acknowledged. The p99 of each second has a median of 187 ms, and exceeds 250 ms in 2 of 29 seconds |
| 6 nodes down | 667 a second, f32 | Nothing is acknowledged, and each refusal has a `Retry-After`. Requests in progress are refused in about 1 s, and later ones in under 25 ms |
| Those 6 nodes restart | 667 and 2,500 a second | Acknowledgments resume within 7 s (3 runs) |
| A follower is paused, or loses power | 667 a second, i8 | The p99 of that second is 187 or 528 ms, against 49 to 152 ms in the seconds before |
| One disk is capped at 5 MiB/s and 50 operations a second | 667 and 2,500 a second | The rate holds |
| Overload, from four load machines | 6,000 a second, f32 | 2,946 a second are acknowledged (1,800 in the worst seconds), against 3,214 when 3,200 are offered. Peak memory is 2.8 to 3.6 GB a node. The 10 smallest of 30 communities get 9.9% of the updates, against 10.0% |

## Operating procedures

The procedures to add, replace and remove a node, restart in turn, rotate the authority and the node certificates, back up and restore
were run on separate machines before 0.3.0, under a load of 200 check-ins a second that `acfl bench` verified.

## Faults of 0.1.1 on twelve machines

One run of release 0.1.1 (commit `882f1b6`) on twelve virtual machines of 4 cores, with TLS, tokens and the default settings, at half of the highest rate that it sustained.
The model is smaller than in that benchmark, because one machine of 8 cores sends the whole load.

```sh
acfl verify --operator-dir cluster/operator --rate 3333 --encoding i8 --parameters 20000 --duration 420s --operation-interval 1s --lost-nodes 5
```

**No check failed**, over 1,324,095 acknowledged updates, of which 18,912 were marked, and 308 merges, splits and retirements.
5% of the check-ins were abandoned before they had a model. Latency runs from the intended start of a check-in to its receipt, download and retries included.
Its median was about 70 ms between faults, and its p99 over the whole run was 3.4 s.

| Fault | Result |
|---|---|
| The leader is killed or paused, or loses power or is cut off together with 4 more nodes | No acknowledgment for 0.6 to 0.8 s. With 5 nodes gone the load exceeds the capacity, and the median latency reaches 0.7 to 1.8 s |
| 6 nodes lose power; all 12 lose power | Requests are refused or time out. Acknowledgments resume 2.8 and 2.3 s after the restart |
| A partition of 6 and 6 | Both sides refuse. Acknowledgments resume 0.3 s after it heals |
| One disk is capped at 5 MiB/s and 50 operations a second | The rate holds. That node did not fall behind |
| Two disks are full | Those nodes refuse, and the rate holds |
| 5 disks are wiped; one is rolled back; two have a flipped bit in every file | The nodes rejoin by themselves |
| Two clocks are 5 hours ahead, and two are 5 hours behind; a rolling restart | The rate holds |
| 5 machines are destroyed | The other 7 publish every acknowledged update, and go on serving |

Commit `99476a3`, which has the server optimizer and blob fragments, passed the same checks on 12 such machines at 2,000 check-ins a second for 85 s: 161,814 updates,
through a power loss of all nodes, a partition of 5 and 7, and 5 wiped disks.

## Audit of 0.3.0

[A later section](#the-runs-of-both-audits-of-030) has the runs. `acfl verify` knows no base change, so a separate program, which is not in the repository, logged every HTTP exchange of Go clients.
Its checks were: equal receipts, gapless indexes, each group's count, each mark in its group's working model and no other mark, equal events and state hashes, ordered versions, `Retry-After`,
no served model that was not evaluated before, inherited IDs, names and blocks, refused tickets of the old task, and the replies of an ended task. It found each of three errors that I planted in the log.

**Wiped nodes rejoined slowly, and no check noticed.** They took 93, 156, 307, 487 and 505 s. A node needed every blob of one catalog, its peers collected some during the paced fetch, and each retry began with a newer catalog.
It now continues with the blobs that are still live. The simulated schedules have small models, and `recovery` looks at a cluster with outside faults only after the load.
A backup had [the same flaw](backup.md). With 16 groups it took 67 s under that load.

**`reads` and `releases` rejected legitimate models.** `reads` failed in 3 of 36 runs of seed 303: an untrained group followed a near one back to the initial model.
`releases` failed in 2 of 48. My first guess was the same mechanism. The case that I traced was a merge into a group without a release, which takes the larger side's model of the same epoch.
Both checks now admit these cases, and the planted bugs are still found. Afterwards 3 of 862 schedules failed, none with seed 1, 2 or 303:

| Seed | Check | Cause |
|---|---|---|
| 708 | `served_marks` | A defect. An unchecked successor of a trained group counted as untrained, so a near group's model replaced the merged one |
| 708 | `reads` | A comparison's alternative tied with the model that a trial had just released, and won by a rounding error in the mean of 11 reports. I traced that in the 2 failures of 708 later schedules, one with seed 1 |
| 14700 | `communities` | The check was wrong. The smallest dialect's share of an initial seed fell from 10 of 12 to 8 of 15 [before the first review](rare-dialects.md#the-communities-check) |

### Further figures of those runs

The new base model was created during the zone's outage, in 3 s. 2,263 of 2,269 clients ended in their former group, among them all 57 of the smallest dialect.
The old task was ended while 5 nodes recovered: its check-ins and new uploads were refused, and resends got their receipts.

Once all four tasks existed, a node without a fault used 2.3 to 2.5 GB of disk, and the tasks had 35 or 36 groups.
Its memory stayed at 4.6 GB for 9 minutes, and at 5.0 GB for the 9 minutes after the wipe. These are medians of 3 minutes; the highest memory of any node was 5.9 GB.

The cluster then restarted on its data with commit `0b46f91`, and passed the same checks for 5 minutes: 60,929 updates, and a second new base model.
5 wiped nodes voted again 52 to 79 s after their start, which took up to 505 s at the earlier commit. After a power loss of all 12 nodes, acknowledgments resumed 6 s after the restart.
Commit `81d0caf` followed for 150 s: 32,126 updates and 4 wiped disks, with no violation. Three of those nodes voted within 63 s, and the fourth after 139 s, when the load had ended.

## Second audit of 0.3.0

Compressed payloads, derived points, fragment repairs, backup leases, paced epochs and routing came after those runs. `acfl verify` sends no packed update, so the recorder above was adapted:
860 Go clients in 5 communities, packed both ways, with a mark in each update and a quadratic loss whose optimum moves. It repeated every fifth check-in on three nodes.
Its new checks were: one model for a client at a version, equal bytes for an ETag, equal parameters from any base, and a restored backup that holds a prefix of the receipts, with all that preceded it. It found five errors that I planted in its log.

All runs used real processes on one overloaded machine, with a tmpfs for each node. So they test neither fsync nor the network, and the rates are too low for the pacing of a heavily loaded node.

| Run | Faults | Commits | Updates in the last run: recorder, `verify` | Violations |
|---|---|---|---|---|
| 12 nodes, 1.4M parameters, two tasks | A killed and a paused leader; 4 nodes paused, then killed; 5 wiped, and 5 others as soon as those voted; 3 full disks; all killed; three backups with 4 or 5 nodes down | `52c2e57`, `0380848`, `831c115` | 3,245 and 8,334 | 0 |
| 6 nodes, 600,000 parameters, two tasks, 2.2 GiB disks | 2 full disks during a backup; 2 wiped; all full, with 2 killed | `9a1d579`, `6a720a0` | 3,983 and 4,899 | 0 |
| Upgrade of 5 nodes from 0.2.0, 600,000 parameters | 4 upgraded, a backup, back to 0.2.0, all upgraded, 2 wiped; each stop is SIGTERM or SIGKILL at random | `52c2e57`, `9a1d579`, `0380848` | 2,201 | 0 |
| The same upgrade under `verify` | One node returns as 0.2.0 afterwards | `52c2e57` | 8,500 | 0 |
| `verify --nodes 7 --other-tasks second --seed 41 --duration 4m --rate 50 --encoding i8 --secure` | 47 of its own | With the fix `13dba5b` | 22,907 | 0 |

The runs found three faults that no promise covers:

- **One task that was too large for the disks kept wiped nodes from voting.** On 900 MiB disks its reserve of 2 GB did not fit, and it refused uploads as designed. But a repair required that reserve too, so two nodes were still learners after 240 s, for 7 MB of blobs.
  A recovering node now skips that check for a suspended task, and voted after 5 s. A change of the voters still requires it, because there a majority could fill its disks with copies.
- **A community left its retained model for a worse one.** After an operator's merge its clients won an untrained group, whose own model later raised their excess loss from 0.44 to 0.84; the initial model has 1.
  Gains against a retained model did not keep a group trailing. In the engine the error went from 0.07 to 0.88, and since `6a720a0` it stays at 0.07.
- **That merge withdrew the successor's model from its own clients for an epoch**, in the same engine test. The same commit fixed it.

While a younger task is suspended, its blobs must leave the older one's reserve free too. Its epochs then stalled for seconds, with 1.9 GB free, and it refused uploads for up to 92 s. I left that.

The faster suspicion of a leader caused no election by itself: in the 12-node runs the term rose only with a fault, and by one, at a load average of 50 to 165 on 32 cores.
These are the elections in six pauses each, on 5 nodes at 100 check-ins a second:

| Paused | `564b8a7` | `9a1d579` |
|---|---|---|
| The leader, for 0.25 or 0.4 s | 0 | 0 |
| The leader, for 0.5 or 0.8 s | 0 | 6 |
| All nodes for 0.5 s, or two followers for 0.7 s | 0 | 0 |

Over that run the p99 latency fell from 680 to 545 ms. The maximum rose from 1.0 to 1.4 s, and the p99 of the apply lag from 3.0 to 10.5 s.

## A crash of the race detector

The tests of `storage/payload` crashed inside ThreadSanitizer in 2 of 10 runs, with a failed internal check, and once with a segmentation fault.
Go 1.26 runs a timer that has already expired on the goroutine that reads it, and all timers of a `testing/synctest` bubble share one race context (`unlockAndRun` in `runtime/time.go`).
Two such reads at once corrupt it. An instrumented runtime counted them over all simulated tests:

| Source | Reads | Change |
|---|---|---|
| The payload sender's pause of 0 | 27,225 | It sets no timer |
| The segment store's ticker, after a slow disk operation | 80 | Its interval starts after the work |
| Raft's ticker | 10 to 85, scattered over dozens of tests | None |

The two affected tests then passed 80 of 80 runs, against 19 of 21. `GOMAXPROCS=1` would exclude the crash, but also the parallel schedules in which the detector finds races.

## The runs of both audits of 0.3.0

**No check failed** in one run of 30 minutes at commit `7f6f5a1`, on twelve virtual machines of 4 cores and 8 GB of disk, with TLS, tokens and `initial_seeds = 24`.
Three loads ran at once, at 210 check-ins a second in all. Each had its own task of 1.4 million parameters, and clients that report losses. Performance has faults at 667 a second.

| Load | Acknowledged updates |
|---|---|
| `acfl verify --rate 30 --encoding i8 --parameters 1400000 --operation-interval 20s` | 53,983, through 158 merges, splits and retirements |
| `acfl bench --rate 150 --groups 16 --parameters 1400000 --connections new` | 270,925, at a p99 latency of 379 ms and a maximum of 2.0 s |
| 2,380 Go clients that move to a new base model during the zone's outage, with every reply checked | 51,691 |

| Fault | Result |
|---|---|
| The leader loses power; the next one is paused for 40 s | No acknowledgment for 0.8 and 0.7 s |
| A zone of 4 nodes, with the leader, loses every packet that it sends, and then power; 160 s in all | No acknowledgment for 0.8 s. The rate holds |
| 5 disks are wiped at once; a sixth is then full for 90 s | Those nodes refuse, and rejoin by themselves. The rate holds |

Commit `831c115` passed the checks for 7 minutes as 12 processes on one machine, with disks in memory: 3,245 packed updates of 1.4 million parameters, and 8,334 of `acfl verify` in a small second task.
Leaders were killed and paused, a zone was lost during a backup, 3 disks were full, and 5 were wiped twice. Killing all 12 interrupted acknowledgments for 4 s.
