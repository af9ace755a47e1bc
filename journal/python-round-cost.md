# The cost of a Python round

## Problem

A round cost 3.2 to 4.4 times its training. Much of that is needed: the signature's gradient, and a forward pass over all data for each model of the device rule.
The target is 1.2 times those passes, which `clients/python/benchmarks/time_round.py` times in plain PyTorch after each round, with 8 training and 2 held-out batches of new data.

## Results

The figures are a round's CPU time over that of its needed passes: the medians of 8 rounds, in each of three runs. The three versions ran at the same time on a shared machine with a load of 100 to 140 on 32 cores.
The convolutions and the large LSTM were first run after the last change. The first run of both older versions of that LSTM was ended after 130 s, without output.

| Model | Parameters | Before | Sampled baseline | Final | Memory above the passes', before and final |
|---|---|---|---|---|---|
| Convolutions | 25,162 | 1.56, 1.71, 1.54 | 1.35, 1.41, 1.42 | 1.14, 1.07, 1.04 | under 20 MB |
| Small LSTM | 66,816 | 2.20, 2.05, 2.06 | 1.90, 1.90, 1.95 | 1.42, 1.68, 1.41 | under 20 MB |
| LSTM | 1,418,496 | 1.76, 1.74, 1.81 | 1.37, 1.33, 1.41 | 1.16, 1.16, 1.19 | 61 to 105 MB, 62 to 67 MB |
| Perceptron | 6,316,042 | 2.46, 2.26, 2.26 | 1.94, 1.81, 2.06 | 1.49, 1.53, 1.73 | 407 to 425 MB, 209 to 220 MB |
| Large LSTM | 7,221,760 | 1.76, 1.81 | 1.49, 1.63 | 1.14, 1.19, 1.14 | 437 to 476 MB, 210 to 299 MB |

Two models miss the target, because their passes are cheap. The small LSTM needs 67 ms, and three requests, four durable transactions and eight imports of a model add about 30.
The perceptron sees only 256 examples, so the costs per parameter dominate: storing the deployed model (97 ms), encoding the update (52), the check-in (35) and reading the incumbent (32).

With PyTorch 2.10 and the same round, three later runs gave 1.07 to 1.09, 1.32 to 1.38, 1.08 to 1.17, 1.69 to 1.80 and 1.20 to 1.28, in the table's order, so the large LSTM misses too.
A new profile of the perceptron's 1,140 ms is flat: writing the deployed model 97, encoding the update 85, decoding the offer 70, imports 48, reading the incumbent 47, the sketch 26.
The target leaves 130 ms for all of them, less than the encoding and decoding alone take in NumPy. No change was made.
On 2.13, SQLite took 95 ms of that round and its checksums 46, so even a free state file would leave a ratio of about 1.7 instead of 1.94 (one profiled run).

## Each change

The milliseconds are those of one profile of the perceptron before and one after, not of separate builds.

| Change | Before | After |
|---|---|---|
| No fingerprint if the initial model's loss, which the device rule needs anyway, has changed | 104 | 0 |
| One evaluation gives the held-out loss and the loss on all data, and each model is evaluated once | 72 | 23 |
| No copies for methods of the library that only read a model, and one `state_dict` call for each import instead of three | 99 | about 30 |
| Pages of 16 KiB for a large model's state file, and parts of 4 MiB | 206 | 97 |
| Packing in batches that stay in the cache, with 16 random bits for each value | 113 | 43 |

Expanding a reference of 33,554,432 parameters took 26.0 s and 1,495 MB, and takes 6.9 s and 731 MB, with identical bytes (one run each).
Only 4 of ChaCha8Rand's 16 blocks feed the next key, so only those run in Python integers. The shuffle does at once all steps of a batch that commute. The chain of keys is sequential by definition, and remains.

## Rejected, and wrong guesses

- Using the initial model's losses as the fingerprint would be free, but a zero-initialized model has the same losses on different inputs. They can prove a change, never its absence.
  The price of that test: after the data stops changing, the signature is computed once more.
- Overwriting the deployed model in place took 58 ms instead of 68 for 25 MB, and pages of 64 KiB took 52. Neither is worth a second write path or a reserve of 2 MiB.
- A mark on the class would have let a subclass that modifies its arguments corrupt the shared reference. The mark is on each method, so an override gets copies.
- The first cache of losses held bound methods of the round. That cycle kept every finished round's models until a full garbage collection. A mark that referred to its own function did the same.
- Release 0.3.1 is no baseline: it has no device rule, and was about as fast as the final version.
- The benchmark first assumed four models for the device rule, and so showed ratios below 1. It now counts the distinct ones.

## What stands in the way

At the release, three runs on a machine with a load near 65 gave 1.05 to 1.13, 1.39 to 1.54, 1.11 to 1.21, 1.78 to 1.87 and 1.21 to 1.36, in the order of the first table. Only the convolutions met 1.2 in every run.
These are milliseconds of a round, from one profile of 8 rounds. The profiler inflates the small model's.

| Part | Small LSTM | Perceptron | Why it stays |
|---|---|---|---|
| The needed passes | 74 | 620 | |
| What 1.2 leaves | 15 | 124 | |
| Three requests, with the decoding of the offer | 18 | 130 | httpx takes 3.5 ms for a request, and NumPy has no fused kernel for packed blocks |
| Encoding the update | 2 | 91 | The same |
| Writing the deployed model, and reading the incumbent | 2 | 155 | P6 needs both. SQLite journals the old body, and CRC-32 is part of the format |
| Eight imports of a model | 9 | 58 | Skipping one is unsafe, since `train()` or `eval()` can change a module's weights |
| Further passes on held-out data | 5 | 26 | They choose the personal model |
| The sketch | Under 1 | 29 | |

The requests alone exceed the allowance on both models. Two small changes were timed on a body of 25 MiB, as the median of 11 saves, and not kept:
`secure_delete = FAST` gained nothing (87 ms for both), and `cache_spill = OFF` gained 12 ms, 1% of the round, but holds the whole body in SQLite's cache.
Reaching 1.2 would need compiled kernels, a model file outside SQLite, and a lighter HTTP client.
