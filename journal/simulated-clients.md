# What a simulated client computes

## Problem

Every grouping experiment replays 60,000 check-ins, three times with baselines, and the demo must run on 2 cores.
So the clients' training cost sets how many experiments are possible. It also has to be real training that reaches a good loss,
or differences between groupings would not show.

## Cost of a pass

The model is a factorized bigram, so all examples with the same previous token share their logits. A median client of the recorded
`dialects` workload has 597 tokens but 207 distinct contexts, and the largest has 5,000 and 460. Batching by context cuts the
arithmetic 2.9 times for the median client, and bounds it for the largest.

Activations are stored transposed, 16 examples wide. The softmax then runs down the columns with no horizontal reduction, and all three
matrix products use one routine that broadcasts from a strided operand, so nothing is packed or transposed.

A pass over 207 contexts is 30.7 MFLOP. `BenchmarkNextTokenPass` took 0.24 ms on one core of an AMD EPYC with AVX-512: 78% in the
matrix product (about 160 GFLOP/s), 9% in the exponential. Over real clients the mean was 0.37 ms. An update is two passes and a
held-out loss. The signature and the local model's loss depend only on the client's data, so they are computed once and shared by all runs.
I stopped there: on a real cluster the nodes use several times the clients' CPU.

The same benchmark on a busy machine, three runs each, shows what each routine gains by itself: portable Go 10.0 to 12.7 ms, AVX2 0.48 to 0.56 ms,
AVX-512 0.31 to 0.37 ms. At the portable speed the demo would be impractical on an ARM laptop, so the matrix product also has a NEON routine.
Its tests ran under QEMU; its speed is not measured, and the exponential there is still portable Go.

## Local training schedule

Test loss with the true groups: two updates for each client, four at a time, each with coefficient 1/3. One run each.
`dialects` starts at 4.308 and 4.433, `languages` at 4.460 and 5.048.

| Rate x passes | `dialects`, 1,580 clients | `dialects`, 23 clients | Czech, 1,100 clients | Portuguese, 60 clients |
|---|---|---|---|---|
| 1 x 1 | 4.066 | 4.289 | 3.408 | 4.535 |
| 2 x 2 | 4.003 | 4.199 | 3.273 | 3.957 |
| 8 x 1 | 3.988 | 4.171 | 3.274 | 3.684 |
| **4 x 2** | 3.987 | 4.160 | 3.272 | 3.683 |
| 8 x 2 | 3.998 | 4.130 | 3.339 | 3.490 |
| 8 x 4 | 4.134 | 4.115 | 3.623 | 3.376 |
| 32 x 1 | diverges | 6.515 | 3.527 | 3.438 |

Rate times passes is what matters. Large communities want about 8, because more local fitting is noise to them. Small ones want far more,
because they get few updates. No fixed schedule suits both. I chose the large communities' optimum, which is also the harder case for
the grouping: a client's update does not make up for a wrong group. One consequence is that the oracle is not a lower bound.
A small dialect that splits from its parent inherits the parent's training, and beat the oracle by up to 0.25 nats.

My first guess, 2 x 2, lost 0.27 nats on Portuguese. 8 x 1 is as good at half the cost, but it is too near the stability limit:
on a generated 32-token vocabulary, rate 8 diverged and 4 did not. The rate therefore also shrinks with the square root of the vocabulary below 128 tokens.

## Held-out losses

A client could hold out a different tenth at each check-in and lose no data, but its group's model would then have seen that tenth,
and the comparison with local training would favour the group. The last tenth is held out for good instead. The local baseline
trains on all the data, so "no harm" pays for this choice.

## Input files

Running the reader over about 80 variants of small files found one silent misread: `encoding/json` turns a `null` token into token 0.
Tokens now have their own decoder. Other separators and header spellings are refused with the line and the expected header.
