# A phone's bytes

**Problem.** The load test showed 916 KB for a check-in of a 1.4M-parameter model, against a goal of 400 KB. The manual said 355 KB, but that was computed from one phone that checked in at every epoch,
before the release check existed. A phone's first download was 15.1 MB, against a goal of 7 MB.

## Where the bytes went

[docs/encodings.md](../docs/encodings.md#size-and-cost) has the new measurement. Packed was already the default, and the 916 KB said little about phones: the load generator's models move by noise
and take 739 KB, where the trained LSTM takes 450 to 610 KB, and its clients never hold a base. But the real figure was bad too. Seed 1, KB for a check-in:

| Hour | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| Releases | 27 | 11 | 5 | 2 | 2 | 2 | |
| The hourly base (`564b8a7`) | 604 | 718 | 625 | 464 | 527 | 502 | 573 |
| Direct differences and the better coding (`2c59125`) | 455 | 414 | 335 | 240 | 285 | 275 | 334 |
| Loss before, and after | 5.946, 5.941 | 5.781, 5.786 | 5.723, 5.728 | 5.702, 5.706 | 5.693, 5.693 | 5.679, 5.684 | |

Seed 2 of the hourly base was stopped after two hours, at 613 and 725 KB. The losses differ by the order of uploads and the clients' random rounding: the rule that rounds a model is unchanged.

The [hourly base](packed-encoding.md#models) assumed hundreds of small releases an hour. The release check makes them few and large: in the third hour one release is a difference of 212 KB, and three are 333 KB.
A checkpoint is the model *before* an hour's first release, so every check-in paid for at least one release, even if the phone had that model already. Only the Java client stored the last model's ETag.

## Differences

| Design | Outcome |
|---|---|
| The served model is its own base | Chosen. The existing update of a base becomes the direct difference, so no client changed, and those of 0.2.0 gain. Trial points are then differences from the served model. It costs a request |
| A header that names the held model | Saves that request. It needs three new clients, and both mechanisms on the node while old clients exist |
| A new base at most once a minute, and differences from it in between | Not built. It bounds the pairs if a few groups are released every few seconds, but the nodes must agree on a base that no catalog holds |

A node encodes each pair of a release and a held model once, in 21 ms. With 50 groups, 25 bases each and 11 releases an hour that is at most 4 pairs a second (computed), and the existing budget allows 23.
The first version kept 768 MiB of bases for each task. A review pointed out that one busy group now fills that within an hour, so the tasks share it.

Lossless gains, on recorded models of the third hour:

| Change | One release, KB | Three releases, KB | The check-in's body, KB |
|---|---|---|---|
| Before | 212 | 333 | 8.9 |
| Zeros instead of -1 as the padding digits of a block | 205 | 331 | 8.9 |
| Only a Huffman table for each 8 KiB of each tensor | 205 | 323 | 6.4 |
| Both, and string matching for a nearly empty body | 198 | 321 | 2.1 |
| String matching throughout | 215 | 341 | 2.8 |
| The entropy, given each row's sum of squares | 171 | 293 | |

An arithmetic coder would gain the last tenth, but NumPy cannot decode one quickly.

## Coarser rounding, which failed

Each was computed on recorded models. The cost is the paired rise of the test loss, which is 0.007 to 0.009 nats today.

| Rule | Whole model | Differences | Cost |
|---|---|---|---|
| Always a quarter of the row's root mean square, with a fixed dither for small offsets | 2 to 10% less | 9 to 16% less | 0.007 to 0.015 |
| A half, with that dither | 30 to 38% less | About 37% less | **0.06 to 0.09** |
| Steps from the reference, so that they never change | 2% more | 2% more | 0.010 |
| Steps from each word's true count among the clients | 16 to 18% less | 12 to 18% less | 0.006 to 0.008 |

The guess behind the dither was that rare rows have tiny offsets, and so needlessly fine steps. They do not: after an hour 99% of the rows have moved by a fifth of their size.
The 9,700 rarest words are 5% of the tokens and 70% of the embedding's bytes, yet even their true counts gain under a fifth, and a node would need an estimate of them with every release.
Four singular vectors explain only 12 to 23% of a release's change. Compressing uploads was not tried: a node of 0.2.0 would refuse them for good.

## The load generator

Its clients share one library instance, so they would have shared each base and downloaded 2 KB. It now downloads the base for each client, which keeps its load as heavy as before.
With 200 clients that return every 20 s, on one node without the release check, a download was 421 KB before, 462 KB after, and 278 KB with `--keep-bases` (one run of 30 s each).

## The first download

| Part of the reference | Compact, MB | Compressed, MB | How |
|---|---|---|---|
| Parameters | 5.6 | 4.6 | Byte planes. Only the exponents compress |
| Buckets and signs | 2.8 | 0 | Derived from the seed. Sending them takes at least 2.3 MB |
| Scales | 5.6 | 1.7 | Byte planes. Rare words have nearly equal scales |
| Scales of a new task | 2.8 | 0.3 | Rounded to BF16 at its creation, for all clients |

A transformer's scales vary more: unrounded, its reference took 5.7 bytes a parameter against the LSTM's 4.5, which would miss the goal. That is why new tasks round them.

- The earlier judgment that Python cannot derive the buckets was wrong. The generator's iterations are sequential, but Python's integers can serve as 64 lanes, and the whole expansion takes about a second, once for each task.
  A counter-based hash would have helped only new tasks, and left two sketches to maintain.
- Rounding the parameters would save over 2 MB more, but change the operator's model. Rounding only on the wire would give old and new clients different signatures.
- Clients store the expanded form, so their later starts and stored files are as before.
- The highest compression level saves 125 KB, for a second on each node at the first request.

## Method

The clients train a tied LSTM on Norwegian dialects, and an epoch lasts a minute. A fifth of them return every 14 minutes, and the others every 133.
A ninth of them are measured, through a relay that counts their bytes. Those keep only their state file between rounds.

Before the step control, seeds 1 and 2 averaged 334 and 349 KB, and 455 and 459 KB in the first hour. With it and the final routing, seed 1 averages 350 KB.

## By hour of training

| Hour of training | Releases | Sent, KB | Received, KB | Check-in, KB |
|---|---|---|---|---|
| 1 | 31 | 112 | 401 | 513 |
| 2 | 10 | 118 | 316 | 434 |
| 3 | 5 | 115 | 234 | 349 |
| 4 to 6 | 6 | 112 | 157 | 269 |

- A phone that is new, or was away for many releases, downloads the whole model of up to 610 KB. Its check-in then takes about 730 KB.
- The bytes follow the model's movement. A real group has about 30 times these clients, and may learn at the pace of the first two hours for longer.
- If a few groups are each released every few seconds, a node cannot encode a difference for more than about 23 check-ins a second. The others get whole models, as all clients of a private task do.
- Without `prepare_optimizer`, Adam clients change all rows about equally, so their uploads take up to 600 KB.
- On `languages`, with 50,000 parameters, packed uploads cost 0.001 nats on average and packed models 0.005, against 0.0001 for `i8` both ways (`go run ./benchmarks/encodings -true-groups`, one seed).

On one loaded AMD EPYC core, a node validates a packed update of 237 KB in 1.2 ms, sketches it in 2.4 ms and adds it in 1.1 ms. It encodes a release of 1.4 million parameters once, in 12 ms, or 22 ms as a difference
(`go test ./internal/learn/task -run '^$' -bench Packed`).
