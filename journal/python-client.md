# The Python client

## The outbox is a SQLite file

The outbox, the sequence counter and the version floor must change atomically, survive a power loss, and have one
owner. A temporary file with rename needs a directory sync and a separate lock, both different on Windows.
`sqlite3` is in the standard library and does all three. With `locking_mode = EXCLUSIVE` the rollback journal persists
and keeps old pages, which include acknowledged updates; `journal_size_limit = 0` and `secure_delete` remove them.

A round that finds an update in the outbox sends it and uploads nothing else. Resuming and then uploading again
is also correct for the protocol, but a device that crashes would then contribute the same data twice in a row.

## BatchNorm statistics are not federated

The group step is `eta * b / (B + s)` times each delta, and its coefficients can sum to nearly `eta = 2`. A running variance that
clients move from 1 to 0.1 would then become negative (by calculation; not run). So buffers are frozen, and each device
estimates its statistics from its training data before it evaluates a model. Signatures use the reference
statistics in evaluation mode: batch statistics would make the gradient depend on the batch size.

## CPU cost

`clients/python/benchmarks/time_tensors.py`, old and new alternately, three runs each, on one core of a
busy AMD EPYC machine. Milliseconds, lowest to highest run.

| Operation | Parameters | Before | After |
|---|---|---|---|
| Encode F16 | 49,152 | 0.81 to 0.95 | 0.27 to 0.39 |
| Encode F16 | 8,192,000 | 147 to 151 | 64 to 72 |
| Signature | 49,152 | 0.39 to 0.49 | 0.26 to 0.34 |
| Signature | 8,192,000 | 30 to 32 | 19 |

- **F16 was the worst gap**, 7 times BF16. The guess was NumPy's scalar conversion. That costs 2 ns an element; the rest
  came from values below 6e-5, for each of which NumPy raises the underflow flag: 40 ns an element on deltas of deviation 1e-4.
  Rounding to a multiple of 2^-24 first makes those conversions exact, so no flag is raised. F16 is still the slowest encoding.
- **Signature.** `np.bincount` widens both arguments to 64 bits, in temporaries as large as the model. Blocks of 32,768 elements
  keep them in the cache. At 8.2 million parameters: whole tensor 29.9 ms, blocks 17.8, blocks of 8,192 20.6, `np.add.at` 16.3,
  blocks with 64-bit buckets 14.8. The last needs twice the memory for the buckets, and `np.add.at` was no faster on
  the smaller models. A dot product of the same arrays takes 1.8 ms, so compiled code could gain several times; that is not
  worth a binary wheel, since the gradient costs far more.

### Times of every encoding

CPU time in milliseconds on one core of a loaded AMD EPYC, the slowest of three runs of `python clients/python/benchmarks/time_tensors.py`.
Each run reports the fastest of 30 calls. The signature's figure excludes the gradient.

| Parameters | 49,152 | 1,401,600 | 8,192,000 |
|---|---|---|---|
| Signature | 0.44 | 4.9 | 33 |
| Encode an update / decode a model, `f32` | 0.32 / 0.016 | 9.2 / 0.36 | 53 / 6.3 |
| Encode an update / decode a model, `f16` | 0.49 / 0.12 | 23 / 4.1 | 103 / 17 |
| Encode an update / decode a model, `bf16` | 0.093 / 0.028 | 12 / 1.2 | 49 / 11 |
| Encode an update / decode a model, `i8` | 0.2 / 0.044 | 14 / 1.9 | 45 / 11 |
| Encode an update / decode a model, `packed` | 2.3 / 0.81 | 32 / 23 | 103 / 71 |

For a tied LSTM of 458,496 parameters and 1,280 tokens, `TorchLearner` takes 35 to 84 ms for the fingerprint, 99 to 174 ms for the signature and
100 to 107 ms for one epoch (three runs of `python clients/python/benchmarks/time_learner.py URL`, on a loaded machine).
A round with unchanged data saves the signature; one with new data pays for both.
