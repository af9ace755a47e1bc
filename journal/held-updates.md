# Holding a group's updates until it is due

## Problem

Every group with one update rewrote a dense buffer in each epoch, and releases had a constant budget of 2 MiB/s. With `G` = 240 groups of `M` = 25.6 MB,
an epoch would replicate 15 GB, and a group would be released every 49 minutes. The load is 667 uploads a second of 0.8 MB, with Zipf sizes.
Unless a figure names the VMs, it is a single run on a shared 32-core machine, with a load average of 40 to 250.

## Roofline

Group `i` gets `r_i` updates a second, and steps every `T_i`. The steps cost the sum of 1/`T_i`, and the waiting payloads are the sum of `r_i T_i` / 2.
For `s` steps a second, the second sum is smallest if `T_i` is proportional to 1/√`r_i`. It is then (Σ√`r_i`)² / (2 `s`) = 48,000 / `s` updates.
Taking groups in the order of their updates times their wait gives exactly that. In `schedule_test.go` the peak is within 7 to 22% of the optimal mean.

| Design [computed] | Blob bytes written, before coding | Waiting payloads | One epoch writes |
|---|---|---|---|
| Epochs of 30 s, 32-bit buffers | 240 `M` / 30 s + releases: about 215 MB/s | 16 to 32 GB | 6.5 GB, growing with `G` |
| The same with 16-bit buffers | about 120 MB/s | The same | 3.6 GB, growing with `G`. A small weight would vanish in the sum |
| Held updates, 2.6 steps a second | 2.6 × 1.3 `M`: 87 MB/s | 16 GB, and those of two epochs | At most 24 steps |

## Options

Both were built, and run on 12 nodes with a tenth of the load: 24 groups of 6.4 million parameters and 67 uploads a second, from a cold start, for 120 s after 90.

| | Long epochs of 30 s (commit `08bb7c0c`) | Held updates, 8 bytes of uploads for each byte |
|---|---|---|
| Blob writes, MB/s in all | 51.9 | 27.7 |
| Sums and payloads to owners, MB/s | 47.1 | 42.3 |
| Updates of the measured time that were released by its end | 13% | 68% |
| p99 of a check-in, ms | 1,049 | 356 |
| CPU ms an upload | 38.8 | 44.1 |
| Peak disk a node, MB | 943 | 1,105 |

Held updates release far more often for half the blob bytes, and their epochs stay bounded. Their further CPU time and disk come with those releases: phones downloaded 1.25 MB instead of 67 KB.
The price is a weaker meaning of a receipt's epoch, payloads that live for minutes, and payload files that need holes.

Not built: planning an update in its own epoch and deferring only its delta. That keeps the receipt's meaning, but stores every coefficient and reads each payload twice.

## What changed after the first version

- **One epoch for a flush or a backup.** The first version sealed all groups at once if the disks had room. That epoch would move 6.7 GB through each of 8 nodes [computed], and outlast the stall timeout.
  A flush now takes several ordinary epochs. A backup fixes its client records at one seal, and the next seals take no later update until the earlier ones are published. That also removed a second reserve.
- **The price of a step.** At 8 bytes of uploads for each byte, 50 groups of 1.4 million parameters were released twice as often as in 0.3.1, so it is now 16. The largest tasks are limited by their held payloads instead.
- **The stretched interval** was deleted, and restored. A small model is never held, so its epochs came every 2 s instead of 8, which cost about 0.5 ms of 3 for each check-in.
- **A group's measured rate** jumped at each step and decayed to nothing between them. It decides how many clients evaluate, so it now counts updates when they arrive.
- **A held group looked unused** to the reviewer. No group is merged or retired while most of its updates are held.

## On twelve VMs

With 8 of 12 nodes at the full load, the first version's epochs took 20 s, and 9 s with all 12. The backlog outgrew the payload caches, and uploads were refused.
Owners mostly waited for partial sums, and every epoch counted as overdue, so link probes took 50 MB/s and excluded busy nodes. These changes followed together, so their single gains are unknown:
a slice is summed on several cores, a ready reply does not queue behind a summation, a large epoch is overdue later, and background transfers have twice the headroom.
The guess that one core could not sum a slice was not supported by a local profile, which showed about 1 ms for each uncompressed update.

Afterwards the phases were as follows. The VMs still refused some requests with 8 up.

| Nodes up | Groups and updates of an epoch | Sums, s | Steps, s | Held updates |
|---|---|---|---|---|
| 12, while the held updates were still growing | 10 and 3,000 | 0.3 to 1.3 | 4 to 5 | Up to 14,000 |
| 8 | 24 and 9,000 | 2.3 to 4.7 | 9 to 14 | 22,000 to 30,000 |

With 8 up, bytes are the limit: a node sends 290 to 350 MB/s of the about 390 that its link carries. Of all MB/s, downloads take 1,097, fragments 919, sums 186, blobs 185, and payloads that the caches missed 118.
The epochs run back to back at their limit of 24 groups, and so step 1.7 groups a second. The admission limit was 1,284 a second at the end, so it did not cause the late refusals. Untried, in the order of their expected gain:

1. A cache in front for the downloads, which are over twice the epochs' bytes.
2. Payload caches of 3 GB instead of 1.7, which would remove the 118 MB/s and shorten both phases.
3. Partial sums in 16 bits outside private and audited tasks, for up to half of the bytes of the sums.
4. Starting a group's step once its own sums are ready, which would hide the first phase.

## Other results

- 8 of 12 nodes with 30 groups and 60 uploads a second, on tmpfs: no refusal through the loss or through a backup, and a p99 of 725 ms.
  With 36 groups and 100 a second on the shared disk, single writes took up to 4 s, and uploads failed for about 30 s after the loss and during the backup.
- 33,554,432 parameters on 3 nodes, with 5 groups and `memory_bytes` of 8 GB: at most 4.6 GB a node.
- At 667 a second over 20 active groups of 50,000 parameters, 250 idle ones added 8% to the CPU time (5.07 to 5.48 ms) and 3% to the peer bytes.
  About a third of that time is the competition of more centroids. At a lower rate the share is larger.
- Before holes were punched, compaction rewrote the live payloads every 8 s, and took 5% of the CPU time.

## Not done

- An idle group is still stepped, published and decoded in each epoch, without any model. Skipping it needs lazy fading in the reviewer's state.
- An owner is sent whole payloads although it stores a fragment of each. Rebuilding them would save a third of those bytes with 8 nodes, for disk reads.
- A private task steps all groups in the epoch that ends a window, so its reserve still grows with `G`.
- After payloads are lost, each epoch of the following flush needs its own discard.
- The model in `models/fences` has no held updates. The ledger's property test and the fault schedules cover them, and a planted bug shows that the latter can fail.

## Retirements beyond the disk limit

A review retired a sixteenth of the groups until three epochs fitted, and its intents were carried out even after the space had returned.
In `TestTaskWithTooManyGroupsAcceptsUpdatesAndShrinks`, 200 groups ended at 77. A review now retires one group, and only while the reserve of two epochs leaves less than a quarter of the free space. They end at 132, though the bound of an epoch has changed too.
