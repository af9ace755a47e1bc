# The first compressed reference of a large model exceeds nginx's timeout

**Found by** the independent tester `closing` (a model).

**Symptom.** With 8,388,608 uniform parameters of float16 precision on a loaded machine, nginx logged 6 timeouts of healthy nodes, and the reply came after 45 s (2 of 2 runs).

**Cause.** Each node encodes the reference within its first request (`Coordinator.GetReference`). That took about 40 s, and nginx waits 15 s (nginx-paused-node.md).

**Not fixed.** A node could encode it when it opens the task, at the cost of that time and memory for every task.

**Test.** `TestFirstRequestDoesNotEncodeCompressedReference`, an expected failure. It compares the bytes that a request allocates with the body's size, so it measures no time.
