# Packed updates and models

**Problem.** A check-in of a 1.4M-parameter model took 3.04 MB in I8. The goal was 400 KB, or 2.3 bits a parameter for both directions together, at a loss within 0.01 nats of F32.
At 1,334 check-ins a second, 48 cores have 36 ms for each, of which the encodings may take about a quarter.

**Prototype.** A tied LSTM (10,000 words of 96 values, 280 units, a projection; 1.42M parameters), pretrained on the standard spelling of the Norwegian Dialect Corpus, and trained by 2,531 clients of 100 to 1,500 dialect tokens.
One group, FedAdam on 8 updates a release, rate 0.01 unless stated. One run each. The cost of rounding one model varies by about 0.005 nats between releases, so only larger differences count.

## Updates

A tied softmax touches every row, so no row of a delta is zero, but the rows' sizes span orders of magnitude. Computed for normal values, the variance that unbiased rounding adds at `b` bits a value, relative to the signal:

| Code | Added variance | |
|---|---|---|
| One byte for each nonzero value, with its gap | 5.1 / b - 1 | |
| Sampled rows of 2 bits, levels ±0.5 and ±1.5 | 3 / b - 1 | Puts noise on exact zeros, which an adaptive optimizer magnifies |
| Sampled rows of -1, 0 and 1, five to a byte | 3.3 / b - 1 | Chosen. One table lookup a byte, and no entropy decoder on the ingress |

Error feedback was not tried: a phone's next update is an hour later, on another model. Rounding to nearest would drop small rows forever.

| Allocation | Bytes | Loss over F32 after 200 releases |
|---|---|---|
| Fixed size, least squared error | 75 KB, 150 KB | 0.026, 0.008 |
| Fixed size, squares divided by the row's root mean square | 75 KB, 150 KB | 0.038, 0.022 |

The guess that Adam needs precise small rows was wrong. A fixed size is also unsafe as a default: for rows of equal size, 150 KB adds three times the signal's variance.
The libraries instead bound the added variance, with a weighting between those two, and thresholds between the limits derived from the price of a bit. Mean of 8 evaluations over 400 releases:

| Bound | Bytes | Loss over F32 |
|---|---|---|
| 0.3 | 143 KB | 0.0085 |
| 0.15 | 186 KB | 0.0067 |
| 0.15, and packed models | 185 KB | 0.0055 |

## Models

With 2M phones and 40,000 updates a minute, 70% of the check-ins come after a mean gap of 14 minutes, and the rest after 133. That is 100 to 1,000 releases.

| Design | Outcome |
|---|---|
| The difference from the phone's own model | The fewest bytes, but an encoding for each request, and hundreds of stored releases for each group |
| A chain of differences, one for each release | A difference grows like the 0.4th power of the releases, so a chain soon exceeds the whole model |
| The low bits of each integer, which the phone completes from any older model | No history, but at least 2 bits a value, and a second request for outliers |
| A daily base beneath the hourly one | By that power law, no smaller than the whole model for a phone that comes once a day |
| One hourly base | Chosen. The checkpoints already exist, so the ledger is unchanged |

Only the last was built, and [direct differences](client-bytes.md) later replaced it. Steps are powers of two that depend on nothing but the model and the task, so the rounded model is a pure function of the release, and differences are exact.

How to round, in entropy of the whole model and nats, after 100 to 400 releases at rates 0.003 and 0.01:

| Step | Size | Cost | |
|---|---|---|---|
| A half, a quarter, an eighth of the row's root mean square | 559, 733, 910 KB | 0.036, 0.008, none | The model itself, without the reference |
| A quarter of that, for the offset from the reference | 240 to 580 KB | up to **0.17** | After 25 releases the learned change is below half a step, and is lost |
| Also at most the root mean square of the row's offset | 447 to 641 KB | 0.003 to 0.009 | Chosen |
| A third instead of a quarter | 423 to 577 KB | 0.006 to 0.018 | |
| The same, 4 times finer for the 300 most frequent words | 8 KB more | 0.003 to 0.005 | Chosen, with the signature scales in place of the word counts |
| The mean row removed first | 7 to 16% less | The same | Not worth a tensor in the protocol |
| Four singular vectors removed first | 25 to 47% less, without the factors | The same | Not identical on all processors; differences shrink by only 10 to 30% |
| Steps from each row's second moment of the deltas | 230 to 390 KB | 0 to **0.055**, and **0.41** with a lower floor | The best lead. Rare rows share a small drift, which a coarse step drops. It needs the moments of every checkpoint on every node |

## With the server optimizer

[docs/encodings.md](../docs/encodings.md#size-and-cost) has the result: 355 KB from the fourth hour, at about 0.005 nats. The goal is missed while the model moves fast, for phones that come once a day, and with Adam clients.

- Packed uploads alone cost 0.033 nats in the first hour and -0.002 to 0.001 afterwards (seed 1).
- Under an earlier form of the optimizer, packed runs ended 0.04 nats *ahead* of F32, and I8 was up to 0.02 behind. Its step size adapts, so small differences grow, and one seed cannot resolve 0.01.
- Rounding two of those F32 models cost 0.005 and 0.006 nats at about 515 KB. A step limit of a third gave 430 KB at 0.008 and 0.010, and of a half 400 KB at 0.017 and 0.020. The quarter stayed.
- Without signature scales, the worst of four prototype models cost 0.014 instead of 0.008.
- In the prototype, the encoded difference over 25, 100 and 200 releases was 171, 280 and 343 KB of a whole 591 at rate 0.003, and 271, 425 and 515 of 672 at rate 0.01. So a node serves the whole model once a difference exceeds 60% of it.
- With Adam clients the optimizer of commit `99476a3` diverged on this model in F32 too, so their loss could not be compared.
- The load generator's first deltas gave packed models of 30 KB, because most rows never moved by a step. Its initial rows now decay like its deltas, which gave 391 KB.

## Reference, frozen tensors and caches

F16 weights would shrink the reference from 10 to 8 bytes a parameter. They changed signatures by 2 parts in 10,000, which would differ systematically between client versions, so the compact form is lossless.
The buckets cannot be derived on the phone without Go's variant of ChaCha8, which the clients [later got](client-bytes.md#the-first-download).

A node keeps the frozen tensors in memory, and stores the task in parts of 4 MiB. With 1 GiB of BF16 and an adapter of 8,192 parameters, on three nodes of one loaded machine: creating the task took 30 s,
a Python device's first round 24 s and its next 10 s, with 25 KB of bodies. Nodes had 2.6 to 5.3 GB resident, and the device 4.9 GB.

Signed URLs would spare the nodes a request, but anyone who saw one could read the model. `public, no-cache` needs no new secret. Through Squid 5.7 with its default caching rules,
repeated downloads were 304s at the node, and a request without a valid token got no model, even with `max-stale`, `only-if-cached` or the node stopped.
A separate download adds a round trip, so the check-in carries the model unless the client asks otherwise.
