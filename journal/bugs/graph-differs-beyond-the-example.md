# Exported graphs differed from PyTorch beyond the example batch

**Found by** the independent tester `runtimes` (a model), in 351 generated cases and in rounds of the C library. Release 0.4.0 has all of them.

**Invariant.** A graph equals PyTorch on every batch, or its export is refused. So each kind first got a check that detects it, and only then a rewrite that avoids the refusal.

| Bug | Why the check missed it | Check | Rewrite |
|---|---|---|---|
| A weight that is used through `partial`, a list or a transposed view was a constant: a loss of 1.93 instead of 0.04. A gradient hook was dropped | The reference ran through the same replacement of the module's attributes | No trainable tensor may share an element with a constant or another input, or have a hook | None |
| LayerNorm gave NaN at 9,900 ± 2, also when written out, because the runtime fuses it | No draw had an offset | Operators get values around 300 | It centers first, and a square is a product |
| `atan2(0, -1)` was -π | All arguments had one scale | Operators get rounded values | By `atan` |
| `x[:16]` failed, or was ignored, above 16 rows. `roll` was wrong for 2 rows | The trace assumes under 16 rows, and is still right for 16 | 2 and 3 rows, and one more than each boundary | None |
| `x[mask] = rows` failed for any mask but the example's. Padding before a max pool became -inf | The whole graph ran only on the example | It also runs with other signs, zeros and masks | A scatter; a double negation |
| The gradient of `cross_entropy` with the mean was wrong, which a small coefficient hid | The operator's second result was not compared | None new | PyTorch's decomposition |
| `x.int().bool()` took 0.5 for true | The runtime merges two operators | None new | A comparison |
| Padding counted as an example if its loss under constant parameters was NaN | The count was not compared | None new | The rule of `compute_losses` |

**Failed attempt.** I took the slice for a fault of its backward pass, and rewrote that. The graph then ran, and was silently wrong: the forward pass had lost the slice too.

**Regressions.** The checks refused none of the 351 cases that had passed, but the independent tester `exports` (a model) found three kinds of valid model that they did refuse:
a GroupNorm of 250,000 values, whose float32 mean is inexact at 300; interleaved or frozen tensors, since address ranges were compared; and a top-k metric with ties on padding. Each check is narrower now, and has a test.
The narrower one first missed two storages that overlap, as NumPy's views do, which the independent tester `bursts` (a model) showed.

**Cost.** By that tester, on a loaded machine, a gradient takes up to 13% longer, and the loss of a CNN with max pools 1.3 to 1.7 times as long.

**Left.** NaN through `amax` and `sign`, an empty mean, and the tails of `erfc` and `tanh`, whose absolute error of 1e-7 a logarithm amplifies. Drawing NaN would refuse every `amax`; they have an expected failure.
That tester also found `std` over 30,000 values of 1,013 ± 0.1 several times too large, as in earlier builds: the runtime sums an inner axis sequentially. A second pass in every mean would fix it, at twice the cost; it has an expected failure.
`topk` breaks ties in another order, which PyTorch does not define either.

**Tests.** `tests/test_graph_batches.py`, all of whose cases of these bugs failed before. One test removes each rewrite, and requires the check to refuse the graph.
