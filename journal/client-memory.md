# The memory of a round in the Go client and the C library

A round of the C library peaked at up to 385 MB with 7.8 million parameters, which is 12 models of 31 MB.

## The count

| Buffer | Why a round holds it |
|---|---|
| Reference | `GetReference`, the device rule and each packed download use it |
| Incumbent | `State.Deployed` is public, and is the fallback if the new model cannot be stored |
| Served model; training model, if it is another | `Round.Assignment` returns both |
| Fine-tuned model; local model, in a sampled round | Candidates of the decision |
| One working copy | A C callback may modify its model. The delta and the result reuse that memory |
| Half a model, if the download has a base | The base, in BF16 |

`TestCMemory` has the seven and no base, so its bound is 218 MB. The heap profile at the fullest callback shows those seven and less than 1 MB besides.
A head and a trial's candidates are further models, which I did not measure. Nor did I measure a graph round at this size.

## The changes

`TestCMemory` runs each round in a new process. Each row adds one change to the row above, in one run on a loaded machine.
Until the last row, a peak varies by one or two models with the timing of the collector, which hides the smaller gains. The second column is counted from the code.

| Change | Buffers removed | First round | Rounds 2 to 4 | Their CPU time |
|---|---|---|---|---|
| Before | | 359 MB | 349 to 381 MB | 0.83 to 0.97 s |
| The deployed model is saved and loaded without copies | 3 in a save, 1 in a load | 286 | 310 to 311 | 0.71 to 0.82 |
| The loss cache keeps a hash, not the model | 2 in the upload | 316 | 310 to 341 | 0.70 to 0.81 |
| The base stays in BF16 | 0.5, if there is a base | 284 | 341 to 346 | 0.80 to 0.96 |
| The sketch is read from the cache file in chunks | 1.5 | 315 | 294 to 326 | 0.77 to 0.81 |
| The reference is expanded in place | About 4 in the first download | 211 | 263 to 295 | 0.78 to 0.86 |
| C: one thread for Go code | None | 211 | 263 to 264 | 0.60 to 0.68 |
| C: a collection before and after each function of the learner | 1 of garbage | 211 | 231 to 232 | 0.63 to 0.64 |

With dense updates from other clients, so that the downloads have a base, rounds 2 to 4 fell from 315 to 323 MB to 217 MB. The BF16 base took them from 321 to 342 MB to 296 to 305 MB.

Old and new alternately, three runs each:

| | First round | Rounds 2 to 4 | CPU time, first round | Rounds 2 to 4 |
|---|---|---|---|---|
| Before | 287 to 302 MB | 319 to 350 MB | 1.80 to 1.99 s | 0.92 to 1.29 s |
| After | 210 to 212 MB | 231 to 232 MB | 1.14 to 1.19 s | 0.59 to 0.67 s |

At 131,072 parameters a C process fell from 99 to 153 ms of CPU time to 42 to 55 ms. The machine offered 8 or 16 cores, so a phone gains less from the single thread.
In Go, `TestRoundCost` with 100 tokens gave the library 535 to 616 ms before (four runs) and 523 to 559 ms after (three), and 24 to 29 ms and 22 ms (one run) on the small model.

## What failed

- I expected explicit collections to be free. Around every callback, with 16 threads, they raised a round from 0.8 to 1.3 s. With one thread it took 0.66 s.
- With those collections, the default `GOGC` of 100 gives the same peak, except for 7 MB in the first round. The setting of 10 stays for the calls without a learner.
- Mapping the reference and the incumbent, as Java does, was not built. `Parameters` are plain slices that the application can keep, so nothing tells when to unmap them.
  That is why Java's heap of 96 MB, which excludes its mapped files, remains out of reach.
