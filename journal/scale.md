# Scale: large populations, large models, and 3 to 24 nodes

## Method

Two sets of 12 VMs of 4 cores, A and B, each with 4 load VMs of 8 cores; TLS, tokens, the default settings and encodings.
`acfl bench` ran each rate once, after 6 s of warm-up, for 15 to 25 s unless a time is given. Every merged report was verified.
"On time" is the share within 250 ms. Some VMs are much slower than others, and the leader is whichever one wins the election,
so single runs differ by more than some of the effects below.

## Pacing the epoch

With 256 groups at 3,000/s, the p99 of each second was 110 ms between epochs and 300 to 500 ms during them. With 1.4 million
parameters it was 110 and 750 ms, on nodes that were 34% busy. All owners moved their models at once, and fragments queued behind them.

| Option | Result |
|---|---|
| Send small partial sums as the raw `i8` updates | Not built. By calculation it saves about a fifth of an epoch's bytes, because the blobs remain |
| A longer interval | Not built. The bursts get rarer but not lower, and the apply lag passes 15 s |
| **Owners spread their chunks over 3 times the epoch's work time, up to 4 s, each with its own offset** | Below |

A chunk has an earliest start, not a pause after it, so an owner that is already late never waits. The leader subtracts the pauses
from the duration that sets the next interval; otherwise pacing would feed on itself.

| Load | Before: on time, p99, apply lag p99 | After |
|---|---|---|
| 1.4 million parameters, 50/s (B) | 90.4%, 418 ms, 13.7 s (70 s, from 96 seeds) | 99.8%, 201 ms, 8.9 s |
| 1.4 million parameters, 100/s (B) | 92.4%, 473 ms, 8.1 s | 98.8%, 264 ms, 10.2 s |
| 20 million clients, 2,000/s (A) | 96.4%, 381 ms, 7.6 s | 99.98%, 133 ms, 9.4 s |
| 20 million clients, 3,000/s (A) | 86.2%, 618 ms, 8.1 s | 99.4%, 232 ms, 10.0 s |

Only the second row isolates the change. The first began with 96 groups. In the last two, the groups also fell from 272 to 203,
and the compactions that follow a restore (0.5 cores) had ended. Pacing does not raise the saturation rate.

## A wiped node under load

The leader gave epoch work to a node that was still receiving its snapshot, because it was reachable and still a voter. The call
failed after 2 s, the attempt was repeated without pacing, and the suspicion expired 10 s later. The leader now skips a member that has a learner.

| At 2,000/s, 20 million clients | Time to voter | Failed attempts | On time, p99 | Median p99 of a second: before, during |
|---|---|---|---|---|
| Before (90 s, with one restart too) | 46 s | 4 | 98.7%, 266 ms | 154, 177 ms |
| After (75 s, a slower leader) | 55 s | 1 | 95.7%, 414 ms | 164, 301 ms |
| After (65 s, about 275 groups) | 32 s | 0 | 99.3%, 233 ms | |
| The same leader, snapshot limited to 16 MiB/s (125 s, a new machine) | 83 s | 0 | 99.6%, 199 ms | |

The repeated failures are gone, but the latency depends more on the leader's machine, which reads and sends the snapshot at full speed.
The last row is an experiment that is not in the code: one run, whose gain is smaller than the spread between leaders. It needs repeating
with a slow leader.

## The operations manual on real machines

All of this ran at 2,000/s with 20 million clients, and was verified.

- **Rolling upgrade**, between two builds with the same formats, and without the manual's backup. A node stopped 1.9 to 5.3 s after SIGTERM, and was
  ready 1.5 to 2.6 s after its start. The script used fixed 7 s slots, so two nodes overlapped once. 98.4% were on time.
- **A lost machine.** `init node`, `serve` and `member replace` worked as written. But the manual said to wait until `member list` shows a voter, and it showed
  one 70 s before the node had caught up. An operator would have gone on to the next node too early. The manual now says to wait for `cluster status`.

## Soak

The figures are in `docs/performance.md`. Six epoch attempts failed and were repeated, and no node logged an error. Six of the 1,830 seconds
had a p99 above 0.8 s. Two operator splits were refused, because the group had too few sampled clients or no direction to split along.

## Why 20 million clients cost 30%

A follower's profile at 4,000/s shows 1.27 cores: 18% in Pebble reads (45 µs each on the apply goroutine), 9% in compaction and 6% in the scrub
that follows a start. The leader spends another 9% on the reviewer. No single item explains the gap.

The second series began 16 s after a restart of all nodes. Its medians were unchanged, but two slow VMs took 100 to 2,000 ms
to apply their own proposals, against 30 ms elsewhere, for the first 90 s. Serial reads from a cold cache are the likely cause, which was not confirmed.
Prefetching a batch's client records in parallel would address that, but would save no CPU time. It was not built.

## All runs

Each entry is the offered rate, the share on time and the p99 in ms. Under overload it is the offered and the acknowledged rate.

| Configuration | Runs | Overload |
|---|---|---|
| A, 100,000 clients, before pacing | 2,000: 98.4%, 279 (from 96 seeds); 3,000: 99.8%, 202; 4,000: 99.4%, 236; 5,000: 96.5%, 397; 6,000: 90.7%, 412 | 12,000: 7,437 |
| A, 12 nodes | 3,000: 100%, 142 and 117; 4,000: 100%, 148 and 150; 5,000: 99.9%, 190; 6,000: 91.6%, 360 | 12,000: 7,578 |
| B, 256 groups, 300,000 known clients, before pacing | 3,000 for 100 s: 92.2%, 489 | |
| A, 20 million, before pacing | 2,000: 96.4%, 381; 3,000: 86.2%, 618 | 12,000: 5,497 |
| A, 20 million, first series | 2,000: 99.98%, 133; 3,000: 99.4%, 232; 4,000: 92.6%, 397 | 12,000: 5,170 |
| A, 20 million, second series | 3,000: 91.1%, 1,270; 3,500: 89.7%, 1,028; 4,000: 83.1%, 623 | 12,000: 5,252 |
| B, 1.4 million parameters, before pacing | 50: 90.4%, 418; 100: 92.4%, 473; 150: 83.9%, 741 | 500: 379 |
| A, 1.4 million parameters | 75 for 55 s: 98.9%, 253 (from 96 seeds); 100: 99.1%, 244; 150: 98.5%, 266 | 500: 442 |
| A, 8,388,608 parameters | 8 for 70 s: 21.2%, 1,057 | |
| B, 3 nodes | 1,000: 100%, 148; 2,000: 90.7%, 414 | 3,000: 2,551; 4,000: 2,559; 9,000: 2,189 |
| B, 6 nodes | 2,000: 100%, 110; 3,000: 99.96%, 187; 4,000: 86.9%, 385 | 5,000: 4,714; 10,000: 4,404 |
| A and B, 24 nodes | 3,000: 98.6%, 293 (from 96 seeds); 4,500: 100%, 127; 6,000: 99.9%, 210; 7,500: 99.1%, 247 | 14,000: 13,053 |
| A, 5 of 12 down | 1,000: 100%, 130; 2,000: 94.4%, 319 | 3,000: 2,541; 7,000: 2,533 |
| A, full handshakes | 2,000: 100%, 137; 3,000: 99.9%, 173; 4,000: 96.8%, 297 | 7,000: 5,890 |
| A, resumed sessions | 2,000: 100%, 110; 3,000: 99.99%, 162; 4,000: 98.3%, 272 | 7,000: 5,899 |

The reviewer took over 3 minutes of load to go from 256 seeds, through 277 groups, to 201 for 200 hidden ones.
After a second restore of the same backup it still had 272 after 5 minutes, which included a rolling upgrade.
After the overload runs on set A it had 33 groups for 30 hidden ones.

## 48 nodes

48 nodes were slower than 12. A follower below 300 requests a second sends each at once, and the leader answers at once ([raft-loop.md](raft-loop.md)).
With 47 followers all of them were below that, and the leader was 82 to 89% busy. The followers now share 3,300 such requests a second,
and the limits on the Raft flush interval and on the fragments' pause were raised. Single runs, on two sets of VMs; the changes were not measured apart.

| Offered, in I8 | Before: acknowledged; median | After, with limits of 10 and 40 ms |
|---|---|---|
| 6,000/s | All; 244 ms | All; 160 ms |
| 12,000/s before, 10,000/s after | 10,193; 1,253 ms | All; 189 ms |
| 18,000/s before, 15,000/s after | 13,546; 1,073 ms | All; 221 ms |

Longer intervals alone did nothing on 48 nodes (12,114/s). They were most of the remaining latency, so the limits are now 7 and 30 ms.

The next limit is the leader's link: it sends every node about 240 bytes for each update, which was 170 MB/s at 15,000/s.
Three times the rate of 12 nodes therefore needs nodes that do not replicate the log, or a relay tree. Learners would not help, since they get the log too.
Neither was built: a node without the log cannot deduplicate or plan an epoch, and the recovery protocol's model covers neither.

## A smaller record, and surplus storage nodes

**None of this was measured on 24 or 48 nodes.**

| Change | Effect, computed |
|---|---|
| An `Accept` omits what it shares with the previous one of its batch, and the receipt in its observation | About 50 bytes less |
| Seed IDs are varints | 18 to 21 bytes less |
| One surplus storage node for each 16 reachable nodes | 24 nodes ask 23 and wait for 22; 48 ask 43 and wait for 40 |
| The limit on the fragments' pause is 60 ms | Up to half the requests on 48 nodes |
| The leader's cost factor is a sixth of the voters, and at least 2 | Clients avoid the leader more |

Only the command is abbreviated, so the stored state and its hash do not depend on it.
