# One masked value erased its neighbors in `i8`, `packed` and stored models

**Found by** the independent tester `handsets` (a model): `masked_column_erases_i8_models.py` and `masked_bias_erases_packed_neighbors.py`.

**How it showed.** With a padding column of -1e4, every other value of an `i8` model was 0, also in the published initial model, and `select_model` deployed a loss of 5.541 for 3.695.
With one masked bias, the 127 other offsets of its packed block stayed 0.

**Cause.** Each lossy form takes a step from a statistic that one value can dominate: a row's maximum, a block's root mean square, or the largest of 32 offsets.
The last is the stored model. It is affected only if the mask moves, which any weight decay causes.

**Invariant.** Neither an outlier of the initial model nor its later change lowers the precision of another value (`tensor/outliers.go`).

**Fix.** The task finds the outliers of its initial model once. No format changes, so every library and 0.4.0 decode the results.

| Form | With outliers |
|---|---|
| `i8` | The matrix is `F16` |
| `packed` | The step comes from the other values. If an outlier's offset does not fit it, the tensor is `F16` in that model |
| Stored | The block of 32 is exact, which the runs of the format already allowed |

**Options that I rejected.**

- Outliers of the current values. Every task would need new model names, and so a whole download for each device, and a learned heavy tail would double the bytes of `i8` at unpredictable times.
- The plain median as the typical magnitude. The transitions of a CRF can be mostly masks, and a masked bias often starts as zeros.
- Never packing a tensor with outliers. One large weight of a pretrained matrix would multiply its bytes by about eight.
- One ratio of 64 for all forms. The pretrained embedding of `languages-topical` then had 15 outliers, in stored blocks that span two rows. Twelve bits allow 1,024.

**Cost.** A task without outliers has the same bytes and names as before. One with outliers has new model names, since a name determines the values.
So its packed devices download one whole model after the upgrade, and during the upgrade a URL works only on nodes of the release that issued it.
The search reads the initial model three times when a node loads the task.

**Not changed.** A value that training makes far larger than its neighbors still sets their step. So does an outlier of an uploaded delta.

**Tests.** `TestMaskLowersThePrecisionOfNoOtherValue` failed without the fix, and so did `TestModelsWithMovedMaskDecodeEquallyFromAnyBase`.
