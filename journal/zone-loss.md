# A lost zone and overload (K6, K14, K15)

**Problem.** With a zone down and two slow nodes, 0.4.0 held 667 uploads a second for two minutes on twelve machines, and then fell to 295 at a p99 of 99 s, with full disks.
**Result.** At a sixteenth of the bytes the collapse is gone, but the p99 is 7 to 9 s instead of under 5. [The runs at full size](zone-loss-on-machines.md) came later.

## The roofline for 8 of 12 nodes (computed)

An upload has 0.8 MB, or 0.59 compressed. A link carries 390 MB/s, and a disk has about 11 GB for payloads. The other inputs are from [held-updates.md](held-updates.md).

| Sent by each node | MB/s | Can it shrink? |
|---|---|---|
| Downloads, 1.64 MB for each upload | 137 | With a cache in front |
| Fragments: 3 data shards, to 7 peers | 115 | No, P1 needs them |
| Blobs, 109 MB for each of 1.7 steps a second | 23 | With fewer steps |
| Sums and forwarded payloads | 23 | To about 18 |
| Payloads that the caches missed | 15 | To 0 |
| Total | 313 | The first two take 65% of the link, and leave 138 MB/s |

An epoch of 24 steps sends 2.6 GB of blobs, and 0.28 MB for each update. That takes at least 2.9 s on what is left, and took 13 to 38 s.
Each disk receives 131 MB/s of fragments, and has room for 55,000 updates. With a period `T`, 2,000 `T` updates are held and 1,334 `T` are in two epochs. So 80% of that room carries 667 a second only up to **`T` = 13 s**.
A longer epoch is therefore a lower rate, and everything that prolongs an epoch once it is long is a feedback loop.

## Method

`scripts/measure_zone_loss.py` has 60 groups of 1.6 million parameters, 167 uploads a second and links of 300 Mbit/s. It kills a zone and confines two nodes for 200 s. Its constants are not scaled, so it neither compresses nor paces.
Its eight nodes spend 53% of their links on downloads and fragments. Acknowledged equalled applied in every run below.

## Each change

**Each row is one run on a shared machine**, and includes the rows above it. Two runs of one build differ by about 5 uploads a second, so only the third change has a clear gain by itself.

| Change | Commit | Uploads/s | p99, s | Epochs | Failed attempts |
|---|---|---|---|---|---|
| 0.4.0, twice | `b99ea91f` | 119, 117 | 72, 84 | 7, 5 | 3, 4 |
| 1. Admission by the backlog; a stall is a lack of progress | `8638c25b` (an early form) | 114 | 46 | 6 | 3 |
| 2. Only work without progress is cancelled | `99660794` | 129 | 36 | 8 | 2 |
| 3. Owners rebuild evicted payloads | `b9273f7b` | 159 | 7.3 | 11 | 1 |
| Not kept: fetching a step's models during the sums | `63eec3df` | 159 | 9.0 | 10 | 0 |
| 4. The backlog's size bounds the rate; a link check spares an attempt that progresses | `96384633` | 154 | 8.2 | 10 | 0 |
| 5. One of the busiest groups for each owner | `b360b0c5` | 161 | 7.4 | 13 | 0 |
| 6. Urgent and large groups take turns within an epoch | `68d092fb` | 164 | 7.0 | 11 | 0 |

1. **Admission.** The limit by space already was the backlog over its drain time. But the limit by time took the fixed cost of the steps for a lack of capacity, and 30 s stopped all uploads. It now aims at 40 s while updates are held.
   The nodes report distinct units of work, and an epoch is stalled only after 30 s without a new one. A training check-in without an invitation is refused before any upload is.
2. **Cancellation.** A timeout or a lag only makes a call suspect (`phase.go`). A new leader adopts the assignment, and joins the running calls (`handover.go`).
3. **Bytes.** A full cache refused the newest payloads, so it kept those of small groups for minutes. An ingress then fetched the others up to twice, and forwarded them.
   But an owner has one fragment, so it rebuilds a payload for fewer bytes than forwarding takes. The cache now evicts the oldest, and the assignment says from which stamp each ingress has all.
   Sums and fetches fell from 0.23 to 0.12 MB for each upload. The fetches are also paced now, and limited for the store.
4. With 375 offered, one long epoch had filled the disks, and stopped all uploads for 30 s. With changes 4 and 5 the mean was the same, 279 against 282, and the p99 12 s instead of 52.
5. One node had been the last in 8 of 11 epochs. Afterwards none was in more than 4 of 13.
6. The small groups reach their wait limit together. An epoch of only those made the next one twice as large.

## Against 0.4.0

`b99ea91f` and `68d092fb` ran alternately, three times each, on 32 cores of an AMD EPYC machine. The three cases ran at once, and the host took up to 12% of the cores.

| Case | 0.4.0: uploads/s | p99, s | Now: uploads/s | p99, s |
|---|---|---|---|---|
| All up | 175, 164, 170 | 1.7, 1.6, 1.5 | 181, 172, 172 | 4.3, 1.3, 1.5 |
| A zone down, two nodes starved | 115, 122, 124 | 77, 94, 59 | 153, 160, 162 | 9.2, 8.2, 7.6 |
| Its worst 10 s | 29, 13, 42 | | 110, 127, 132 | |
| The 40 s after it | 113, 138, 153 | 43, 27, 41 | 176, 172, 171 | 9.0, 5.0, 4.0 |
| All up, 375 offered (1) | 183, 206, 118 | 88, 50, 145 | 239, 313, 305 | 20, 20, 18 |
| The 10 s after all nodes had 0.05 cores for 5 s | 235, 245, 235 | 2.4, 2.4, 2.6 | 218, 255, 241 | 3.4, 3.7, 3.6 |
| The next 20 s (2) | 169, 173, 171 | 1.0, 0.9, 1.2 | 176, 164, 166 | 1.6, 1.7, 1.3 |
| 30 to 60 s after a restart of all nodes (3) | 173, 166, 169 | 7.5, 1.7, 5.8 | 178, 171, 171 | 2.6, 1.8, 1.7 |
| 60 to 90 s after it | 161, 170, 163 | 3.4, 1.2, 9.0 | 169, 169, 167 | 1.6, 1.1, 1.1 |

1. The generator was up to 13 s behind its schedule, so this row is weak evidence. The goodput of 10 s varied from 18 to 565.
2. K15: no run of either version refused a request after the throttling, so that admission is not metastable in this case. The new version's p99 is higher, for an unknown reason.
3. K14: 0.4.0 refused 1,095, 0 and 2,329 requests from 30 to 90 s, and the new version none. The caches are empty then, which is the case of change 3.

Further single runs of `68d092fb`, on the shared machine:

| Case | Uploads/s | p99, s | Remark |
|---|---|---|---|
| A zone down, no node starved | 166 | 5.4 | No downward trend in 200 s |
| With starved nodes and `--paced` | 110 | 31 | It was invited to 360 a second before the fault, and began that with 13,500 unpublished updates |
| With starved nodes for 600 s | 106 | 13 | **From about 160 to about 85.** Other work saturated the machine: before the fault the p50 was 1.6 s instead of 0.2. It needs a repetition |

## Where the time goes

The run of change 6, during the fault: 164 uploads a second, and 11 epochs.

| What | Measured | Limit | Half done, 90%, last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| A check-in | p50 0.97 s, p99 7.0 | 0.02 s of transfers | | Not traced. Links 74% busy, processors 48% of their share | Retries after a refusal: 7,258 for 32,800 uploads |
| An epoch | 16.3 s | 8.0 s (1) | | | |
| 1. Workers sum and rebuild | 3.0 s | | 1.2, 2.0, 3.0 s | | The node with 0.3 cores, in 7 of 11 |
| 2. Owners step | 12.9 s | | 8.1, 11.6, 12.9 s | Of a step's 8.2 s: sums 28%, the queue for memory 17%, reading models and computing 40%, writes 15% | That node in 4 of 11, and otherwise more work |
| 3. The leader publishes | 0.4 s | | | | |

1. An epoch sent 1.14 GB, and the phones left 142 MB/s of the eight links. In MB/s: fragments 106, models fetched 19, blobs written 17, rebuilds 10, sums 10, encodings 7.

**The epochs take twice their limit, which is their bytes.** So overlapping the phases could halve them only on completely full links, and the prefetch gained nothing: the median owner finished 1.8 s earlier, and the sums 1.6 s later.
At full size the same limit is 2.9 s, so the gain may be larger there.

## Wrong guesses

- **That a link which carries many bytes is not slow.** The probe skipped such links, and so missed a link of 1 MB/s that the epoch saturated: the task stalled, where 0.4.0 excludes one end.
  The independent tester `backlog` (a model) found that. `15f2d0df` probes every link again, and checks an epoch that progresses only once it takes twice as long as the last.
  `TestProbeFindsASaturatedSlowLink` failed before. On three nodes the longest gap between publications fell from 64 s to 14 or 15. **All figures above precede that commit.**
  Two runs after it had 161 and 153 uploads a second in the fault, at a p99 of 7.9 and 8.7 s, without an exclusion. But while the zone caught up, both excluded healthy nodes, and the p99 of that minute was 9.5 s instead of 5.
- That the 30 s stop was only harmful. In the limiter's model it was all that bounded the first epochs of an overload, so an overdue epoch now leaves the open one 51 updates a second.
- That any new unit of work ends a stall. Each change of the workers then hid a lost payload for 30 s more, so only the publication ends one.
- That a handler can outlast its caller. The leader's call to itself then blocked its own driver.
- That one reader explains the fetched models. By their call stacks, 40% are a step's snapshots, a quarter its relatives, and most are first reads.

## What comes next

1. The full size, with the final probe. Watch `excluded_nodes`, and the disk reads of the rebuilds, which a tmpfs hides.
2. The p99. The limit by space refuses although a fifth of the room is left, and a refused client waits 1 to 3 s.
3. `--paced`: invitations are unlimited until the congestion limit has fallen, which takes longer than the backlog needs to grow.
4. Bytes: partial sums in 16 bits, and a vector cache that keeps a group's snapshots.
5. Groups that step and commit by themselves were not built. They save no bytes, so measure the gap to the limit at full size first.
6. A restarted node has no history of the epochs, so it admits more than the others until two are published.
