# The arithmetic of an upload and of a release

## Problem

At the target, 667 uploads and 2.5 releases a second of 6.4 million parameters took about 4.6 cores in the engine alone.
`go test ./internal/learn/engine -bench 'Upload|Release$'` measures them on an embedding and a dense matrix, with packed bodies of 1.16 MB.

## Result

Milliseconds, in three alternate runs on a shared and busy machine. The rooflines are computed, from 10 GB/s of memory and one table lookup a cycle.

| Stage | Before | After | Roofline | Change |
|---|---|---|---|---|
| Validate, packed | 1.01, 1.07, 1.24 | 0.42, 0.53, 0.52 | 0.3 | A table of each byte's squares. Only a block that can raise the maximum is decoded |
| Add, packed | 2.96, 2.96, 2.10 | 1.40, 2.13, 1.40 | 0.9 | Stored order, and one kernel for the sum and the squares of a batch of blocks of any length |
| Sketch, packed | 1.81, 1.75, 1.34 | 1.79, 1.63, 1.68 | 0.5 | No gain from stored order, partial decoding and unrolling. Most of the time is the scalar scatter |
| Validate, I8 | 1.30, 0.90, 1.01 | 0.84, 1.31, 1.12 | 0.7 | None |
| Add, I8 | 3.77, 2.35, 2.11 | 2.95, 2.47, 2.70 | 2.6 | None |
| Sketch, I8 | 3.40, 3.11, 2.36 | 2.75, 2.71, 1.97 | 0.7 | Prefetching, and skipping runs of zeros |
| Release | 351, 305, 305 | 240, 193, 206 | 90 | See below |

By one profile of each, a tiled matrix product took the singular value limit from 128 to 62 ms, and vector kernels took the prior's projections from 40 to 18.
The other passes were already bound by memory. Allocation fell from 318 to 233 MB. At 33,554,432 parameters a release allocates 1.22 GB in all, and took 1.3 s.

Routing among 200 seeds takes 43 µs, and was left alone.

## What failed

- A sketch of at most 65,536 values was rejected by calculation. An alignment falls with the root of the sampled share, and would not reach its threshold of 8.
- Products in float32 underflowed for tiny deltas, so a cosine exceeded 1 and the trailing model became NaN. `DotWide` repeats such a sum in float64.
