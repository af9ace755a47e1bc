# Several tasks on one cluster

## Problem

A cluster trained one task. Emoji prediction or an A/B test needed a second cluster of 12 nodes, with its own certificates and keys.

## Options

Only the last was built, so the others have no numbers.

| Option | Judgment |
|---|---|
| A Raft group for each task | Isolates the logs, but repeats the membership changes and the recovery from a lost disk for each task, and those are the hardest protocols here |
| A task field in every record, key and call | Changes every layer and every stored format. One forgotten filter mixes two tasks |
| One Raft group; everything above it once for each task | Three wrappers (`kv.Prefix`, `Transport.NewScope`, a directory) separate the tasks. Deletion is one range deletion and one directory |

The default task's path gained a lookup in each commit and each request. `acfl bench --nodes 3 --rate 400 --parameters 2000 --signature-size 512`, four alternating runs of 17 s on an idle 32-core machine:

| | CPU time, median (range) | p99 |
|---|---|---|
| Before, `d2a69ec` | 65.2 s (62.5 to 65.3) | 14.3 to 14.8 ms |
| After, `3fdc4e5` | 64.5 s (62.1 to 65.2) | 13.8 to 14.8 ms |

## Identity

The first plan derived ticket keys from the task's number. That separates tickets but not the clients' state: two tasks with one model would have one `task_id`,
and a device that moved between them would discard every model below its old version floor. A random `task_id` separates tickets, floors, outboxes and model URLs, with no change in a client.

## One task against another

Three nodes with TLS and `GOMAXPROCS=1`, 50,000 parameters, 15 s after a warm-up of 15 s, one run each. The machine had other load, which the first row shows.
The default task gets 50 check-ins a second.

| Second task | Its acknowledged rate | Default task: refusals | p50 | p99 | Within 250 ms |
|---|---|---|---|---|---|
| None | | 0 | 8 ms | 545 ms | 94% |
| 2,500 a second | 1,401 | 0 | 782 ms | 2,007 ms | 12% |
| The same, with a check-in quota of 300 | 302 | 0 | 103 ms | 401 ms | 89% |

Separate admission limits keep the small task's throughput, but not its latency: both wait for the same cores. The remaining 100 ms under a quota are probably the cost of 2,800 refusals a second.
At 4,000 a second from a cold start the leader lost its quorum once, and the default task had 27 refusals.
The other task's latency is a poor signal for lowering the busy task's limit, because a small task with a large model is always slow and would throttle the main one.

At first there was only the quota of updates. It holds its rate (101 acknowledged of 300 offered, with a quota of 100), but refuses a device after its download and training, and limits no check-ins.

### A queue for each task

A request takes as long as all that its node executes, and a flood executes up to 1,024. So a task now executes a bounded number while another is active, and queues the rest.
`benchmarks/tasks/run`, on an otherwise idle VM whose host had other tenants; `a / b / c` are alternating runs, and 2,500 a second are offered.

| Requests for each processor | Flood: acknowledged, a second | Other task: p50, ms | Within 250 ms, % |
|---|---|---|---|
| No limit | 1,390 / 1,484 / 1,484 | 975 / 758 / 872 | 4 / 1 / 1 |
| 8 | 470 / 480 / 584 | 72 / 55 / 41 | 98 / 96 / 99 |
| 16 | 681 / 485 / 571 | 96 / 135 / 94 | 94 / 84 / 94 |
| **32** | 867 / 656 / 1,079 | 121 / 161 / 101 | 85 / 78 / 93 |
| No limit, second series | 1,257 / 1,660 / 1,931 | 975 / 713 / 606 | 0 / 4 / 5 |
| **32**, second series | 1,004 / 845 / 1,101 | 120 / 151 / 110 | 92 / 90 / 95 |

I expected a queue to cost no throughput. The flood lost about 40%, probably to smaller batches and more refusals. Offered 1,100 a second, it got 967 / 879 / 1,037 instead of all,
and the other task was on time in 98 / 84 / 93% instead of 29 / 89 / 41%. Offered 700, it got 705 / 520 / 664; the host took the most CPU time from the second run.
A node of 4 cores executes 192, against about 60 that 667 a second need on 7 nodes at 0.3 s each. Twelve nodes were not measured.

Rejected without a run: dividing the limit of 512 in progress, which halves a latency that is ten times too long, and a limit that follows the latency, which would also fall when nodes are down.
Publication needed no change: each task has its own epochs, limiter and share of the disk.

## Disk shares

Uploads that two tasks stored in a pool of 4 MiB, one after the other (`TestTaskThatFillsItsShareOfTheDisksLeavesTheOtherShare`):

| A task's usage is | First task | Second task |
|---|---|---|
| Its records' bytes | 635 | 185 |
| Its files' bytes, 25 runs | 413 to 660 | 365 to 624 |

The padding of small batches belonged to no task, so the pool seemed to shrink, and the first task got half of the rest each second.

## Faults

`acfl verify --nodes 5 --duration 100s --rate 40 --parameters 5000 --signature-size 1024 --other-tasks emoji,trial`, seeds 1 to 4: 92 faults, 46,176 acknowledged updates, no violation.
The first attempt of seed 3 failed to create a task, for the first reason below.

## What failed

- A creation sometimes reported "nodes run an earlier release". Its probe had the new task's prefix, which a peer that had not yet opened the task did not know.
- For its first second a task had no share of the disk, because only the periodic monitor assigned shares.
- A leader that could not open a task's directory stalled that task indefinitely. It now gives up the leadership.
- A deletion sent to the base path of the same task cancelled its own request, and sometimes answered 404 after it had succeeded.
- The transport had one pacing period. A task with 2 s epochs would have reset it before a large task's rate could start to rise, so each task has its own.
- A task of 1.4 million parameters on 1.5 GB disks reserved 2.8 GB, and the default task fell from 30 acknowledgments a second to none. A task whose reserve does not fit is now suspended, and the default task kept its rate.
  Refusing the creation would not cover a task that outgrows the disks later. A task that only just fits still leaves every task a small pool.
- If no node could open a task, the leadership moved every 5 s. The leader now resigns only if a majority has opened the tasks.
- A node whose disk was too full for its ledger never learned of the deletion that would have freed it. It now asks its peers for their task lists.
- Restoring the default task dropped the blocks that covered later tasks.
