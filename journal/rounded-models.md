# Models in 12 bits, and eight snapshots

## Problem

An aged group stored about 21 `M`, where `M` is 4 bytes a parameter, and admission planned for 26. At 240 groups of 25.6 MB that is 129 GB before coding.
The goal was 8 `M` a group and 3 `M` a release. A vector could no longer be rewritten in a smaller form later, since it exists only as fragments.

## Options

A group can refer to 21 models, so the precision decides.

| Option | A group's models | Result |
|---|---|---|
| 16 bits | 10.5 `M` | It fits only without half of the checkpoints or snapshots |
| **12-bit offsets from the initial model, stochastic, in blocks of 32** | 8.0 `M` | Chosen |
| 8 bits | 5.4 `M` | Gap +0.0010 on `dialects` and +0.0005 on `languages`. The error grows with the root of the release count, and these runs are short |
| 12 bits of the values themselves | 8.0 `M` | Not built. The catalog could have detected the form, but a step of 1/900 of a parameter exceeds the deltas of fine-tuning |
| Old checkpoints as packed bodies, or snapshots as differences | Less | Not built. The first changes an entry's values, and the second needs chains of blobs and a second write |

The variance of 8 bits is 256 times that of 12. So the second run also stands for 12 bits with 256 times as many releases, as far as errors add up at random.

A model takes 0.383 `M`. An unchecked group of 8,192 parameters stored up to 6.1 `M` in five days, its buffer included, and wrote 1.16 `M` in a release.
The bound for the keyboard's model is about 9.4 `M` (computed): 21 models, which needs a pause during a trial, and a buffer of 1.3 `M`, which a large model seldom has.
Rounding 6.4 million values takes 10 ms and decoding 4, or 101 and 23 without AVX2.

## Snapshots

I expected 3 snapshots to suffice. Cells are the change of the mean gap from the start, in process, one run each.

| Snapshots of the candidate, of the head | `dialects` | `languages` | Nightly `languages` | The same without reports |
|---|---|---|---|---|
| 6, 6, with rounding and the [stored trunk](stored-trunk.md) | 0.0000 | -0.0002 | +0.0023 | -0.0001 |
| 3, 2 | -0.0007 | +0.0029 | +0.0061 | +0.0178 |
| 8 in all, divided by use (chosen) | +0.0003 | -0.0012 | +0.0027 | 0.0000 |

The workloads sample nearly every client, so they hardly use the head's snapshots, while a fleet of millions hardly uses the candidate's.
With the sampled share forced to 15% and 45%, nightly `languages` had gaps of 0.460 and 0.248 with the division, against 0.467 and 0.248 with 6 of each.
The trailing model and the prior stayed: [their ablations](server-optimizer.md) cost 0.004 to 0.025.

## Quality

The start commit with rounding, the stored trunk, the eight snapshots and the [new kernels](upload-and-release-kernels.md) ran 17 of the 63 cases of
[the matrix](deployed-loss-matrix.md), without the later rounding of trial points. They cover all five workloads, nightly `languages`, seeds 1 to 3 and each share of reporters.
The mean gap changed by -0.0005 on average, from -0.0039 to +0.0027. Every run recovered as many communities as before.

On the neural benchmark (the help corpus, an LSTM, 500 clients, 4 days, one node), each cell is the final loss of one run. Runs of one seed also differ by their random initial seeds.

| Seed | Start | With these changes | `59993fd8`, with all other changes until then |
|---|---|---|---|
| 1 | 4.690 | 4.713 | 4.665 |
| 2 | 4.609 | Not run | 4.618 |

## What failed

| Mistake | Found by | Fix |
|---|---|---|
| Plain rounding would turn a tiny update into zero | Reading the check `served_marks` of `acfl verify` | One code stands for 2^-26 of a step, so no offset loses its sign |
| A trial's winning point was rounded after clients had evaluated it | The check `releases` | A point is rounded before, with a seed from its values |
| A parameter of 18,000 deviations coarsened its 31 neighbors, and the noise of a private release had a kurtosis of 3.26 | The privacy audit | A private task keeps exact models |
| Each history was limited by the other's length, so the two stayed at 5 and 3 | Its test | A release first shortens the head's |
