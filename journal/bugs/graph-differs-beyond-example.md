# An exported graph differed from PyTorch beyond the example batch

**Found by** the independent testers `reports` and `access` (models): R4.4 and R4.11. A sweep of about 75 expressions with the new check found the other rows.

**Cause.** The export compared only the whole graph, on the example batch, near the initial weights.

| Difference | Origin | Now |
|---|---|---|
| An infinite loss from a logit of -18, also with `BCELoss` | `Log(Sigmoid(x))`, and the runtime's `Sigmoid` has an absolute error | Stable forms of `logsigmoid`, `softplus`, `logaddexp`, `log1p` and `expm1`; `1 / (1 + exp(-x))` |
| `log(x + 1e-12)` lost its epsilon | The exporter's optimizer takes a constant below 1e-8 for 0 | Its passes run without those rules |
| Integer division, `fmod`, `clamp`, `sign`, `minimum`, `amax` | float32 in the exporter; 32-bit comparisons in the runtime | Integer `Div`, `Where` and `ArgMax` |
| A negative token, label or index, a class outside `one_hot`, a probability above 1, a division by 0 | ONNX accepts them | The graph fails, by an index that is out of range |
| `logcumsumexp`, `2 ** integers`, `max_norm` | | Refused by name |
| A branch on more rows than the example has | | The check also runs at each row count up to 4,096 that violates an assumption of the trace |
| A packed sequence raised a `TypeError` | | Every error of the tracer is a `ValueError` with its line |
| A layer with two names failed the export, and kept the tracer's tensors | `functional_call` restored it twice | Each layer is listed once |
| A node accepted outputs of any type | Only their names were checked | Declared types and shapes are compared |

**The check.** Each distinct operator call of the trace is exported by itself, and compared on drawn floats of 7 scales and integers of 9 widths, including whether it fails. Integers that derive only from positions or masks keep their values.

**Rejected.** Extreme inputs to the whole graph: a model amplifies rounding there, so correct graphs would be refused. A list of permitted operators would refuse working ones. `custom_translation_table` did not replace `Sigmoid`, and the check's absolute tolerance of 1e-4 hid that; the test of relative precision showed it.

**Cost.** An export traces and converts once more: 23 to 32% more CPU time for a small transformer, attention model and LSTM. The check now traces with fixed sizes, which lowered its own time from 2.3 to 1.5 s for a transformer, and from 2.6 to 1.8 s for an LSTM, of exports that take about 13 s (one run each, on a loaded machine). The rest is the conversion that it checks. A gradient step of the last two took 4 and 6% longer, in 300 alternating runs on a loaded machine.

**Remaining.** The check samples, and uses the exporting machine's runtime. A graph that 0.4.0 exported keeps its errors, since a task's graph never changes.

**Tests.** `test_graph_operators.py`, and `TestGraphOfAnotherModelIsRefused`.
