# The C library, and training from a graph in Java and C

iOS had no library, and a Java app had to write its own backward pass. No phone, Android SDK or Xcode was available, so everything here ran on Linux.

## The C interface

| Question | Options | Choice |
|---|---|---|
| Protocol | A fourth implementation; a `c-archive` of the Go client | The archive. Its first driver passed all but two conformance scenarios, which needed changes of the tests: C inherits Go's refusal to renumber, and a C process dies of `SIGXFSZ` |
| Freeing | One function for each type; one for all | One. A table maps each result to its allocations, so a double free aborts with a message |
| Tensors | Copy to the C heap; pin the Go slice | Pin. Only structures and strings are in the C heap, where LeakSanitizer sees a missing `acfl_free`. AddressSanitizer does not see an overflow of a tensor |
| Cancellation | A token for each call; a permanent state of the client | The client. Its creation makes no request, so the first download can be cancelled too |
| A callback that notices the cancellation | Trust its result; discard it | Discard. A loss over half the data would corrupt the device rule |

Wrong guesses: Go builds no `c-archive` for Android, only a shared library. And the frozen tensors of a cache file are unaligned, because a key precedes them, so both libraries copy them once for a native runtime.

## Its memory

The conformance driver ran a round with held-out data and a local baseline, in a new process each time. The peak resident memory at 7.8 million parameters, of which one copy is 31 MB:

| Change | First round | Rounds 2 to 4 | Their CPU time |
|---|---|---|---|
| The Go client's defaults | 501 MB | 602 to 640 MB | 0.76 to 0.88 s |
| A collection after 10% growth, not 100% | 333 MB | 403 to 465 MB | 0.99 to 1.04 s |
| Also `ShareModels`, and a copy only for C code that may modify it | 298 MB | 312 to 376 MB | 0.82 to 0.87 s |

That is still 12 copies, where Java holds two, because Java maps its stored models and the Go client decodes them. [client-memory.md](client-memory.md) reduces them to seven.

## The graph

Java's `GraphLearner` keeps its parameters in direct buffers, which a native runtime reads without a copy. ONNX Runtime's Java binding was not available, so the example runs it in a subprocess.

On the same data, one round gives PyTorch, Java and C the same group, and the same held-out loss to four decimals.
The mean held-out loss of 64 phones after 10 rounds, each fleet on a new cluster:

| Run | PyTorch | Java | C | A third of each |
|---|---|---|---|---|
| 1 | 1.595 | 1.614 | 1.593 | 1.590 |
| 2 | 1.605 | 1.588 | 1.594 | 1.591 |
| 3 | 1.600 | 1.606 | 1.594 | 1.590 |
| 4 | 1.598 | 1.614 | 1.605 | 1.594 |

Every run put each dialect into one group of its own. The goal was 0.02, and the largest difference is 0.018, in both directions, so another run can miss it.
The spread follows the grouping, which depends on timing: the five fleets above 1.600, of all three programs, are those in which the second dialect's group was created late (ID 105 or 106).
