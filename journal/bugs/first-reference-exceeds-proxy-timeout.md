# The first compressed reference of a large model exceeds nginx's timeout

**Found by** an independent tester (a model).

**Symptom.** With 8,388,608 uniform parameters of float16 precision on a loaded machine, nginx logged 6 timeouts of healthy nodes, and the reply came after 45 s (2 of 2 runs).

**Cause.** Each node encodes the reference within its first request (`Coordinator.GetReference`). That took about 40 s, and nginx waits 15 s (nginx-paused-node.md).

Nearly all of that time was gzip's search for matches at level 9. For 2,097,152 values, in one run on a loaded machine:

| Values | Level 9 | Level 7 |
|---|---|---|
| Normal | 2.2 s, 6.99 MB | 0.3 s, 6.99 MB |
| Uniform, of float16 precision | 9.4 s, 3.35 MB | 0.6 s, 3.35 MB |
| Two distinct ones | 84 s, 1.44 MB | 0.8 s, 1.39 MB |

**Fix.** The planes use level 7. A node also encodes the reference within a second of loading the task, which alone would not help a request that follows at once.

**Cost.** Each start takes that time, and the body's memory, for every task. Nodes of 0.3.0 have another `ETag`, so a download that moves between releases starts again.

**Tests.** `TestCompressedReferenceAvoidsSlowestCompression` and `TestFirstRequestDoesNotEncodeCompressedReference`. Neither measures time.
