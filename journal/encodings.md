# The default encodings

**Problem.** In F32 a check-in moves about 430 KB, and the network limits the cluster. The default has to be the smallest encoding that costs no community more than 0.005 nats.

**Method.** `go run ./benchmarks/encodings` replays a workload in process, with every vector passed through the real encoder and decoder. The replay is deterministic, so
each figure is a paired difference from the F32 run: the worst community's rise in test loss, in nats a token. Two runs on real clusters would differ by more than the limit.

## Deltas and models

With the true groups (`-true-groups`), one seed. The I8 downloads here had every tensor in I8.

| Workload | Upload F16 | BF16 | I8 | Download F16 | BF16 | I8 | Both I8 | Both I8, groups discovered |
|---|---|---|---|---|---|---|---|---|
| `dialects` | 0.00000 | 0.00001 | 0.00001 | 0.00001 | 0.00009 | 0.00034 | 0.00027 | 0.00027 |
| `dialects-hard` | 0.00000 | 0.00001 | 0.00003 | 0.00002 | 0.00030 | 0.00055 | 0.00046 | 0.00027 |
| `languages` | 0.00000 | 0.00000 | 0.00002 | 0.00001 | 0.00009 | 0.00022 | 0.00024 | 0.00049 |
| `languages-topical` | 0.00000 | 0.00001 | 0.00004 | 0.00002 | 0.00014 | 0.00033 | 0.00041 | 0.00048 |
| `single` | 0.00000 | 0.00000 | 0.00000 | 0.00000 | 0.00000 | -0.00011 | -0.00010 | 0.00012 |

I8 both ways costs a tenth of the limit. A download's rounding does not accumulate, because a client uploads its difference from the model that it was served,
and the cluster keeps F32. Stochastic rounding and error feedback were therefore not built. Scales are per row; per-tensor scales were not measured.

These models have no normalization layers. One scale for a vector of BatchNorm variances would round the small ones to zero, so a served I8 model now keeps its vectors in F16.

## Signatures

The guess was that I8 would be free here too, since its rounding is far below a signature's own noise. With the groups discovered, I8 deltas and models, and one seed:

| Signature | `dialects` | `dialects-hard` | `languages` | `languages-topical` | `single` |
|---|---|---|---|---|---|
| F16 | 0.0003 | **0.039** | 0.0005 | 0.0005 | 0.0001 |
| BF16 | 0.0003 | **0.015** | 0.0005 | 0.0005 | 0.0001 |
| I8 | **0.021** | **0.016** | 0.0010 | **0.010** | 0.0000 |

Even F16 fails, and other communities gain about as much as these lose: any change of a signature changes the order of the merges and splits, and with it the time at which a small
dialect gets its group. To separate that noise from a real cost, I8 was run over several seeds (`-seeds`):

| Workload | Seeds | Mean over communities | Best and worst community, averaged over seeds | Recovered, I8 and F32 |
|---|---|---|---|---|
| `dialects` | 8 | +0.00003 | -0.0037, +0.0033 | 240 and 240 |
| `dialects-hard` | 9 | +0.0007 | -0.0049, **+0.016** | 269 and 268 |

The worst community of `dialects-hard` stays three times over the limit, and the mean rose in 7 seeds of 9. That may still be noise, but it does not show that the limit holds.
F16 and BF16 were not run over several seeds.

## Choice

I8 deltas, I8 models, F32 signatures: about 140 KB a check-in. I8 signatures would save another 24 KB, and remain an option.
On 3 real nodes with I8 throughout, `dialects` recovered 30 of 30 communities, and applied all 60,000 acknowledged updates.
