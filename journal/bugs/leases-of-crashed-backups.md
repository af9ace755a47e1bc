# The leases of two crashed backups refuse a new backup for a minute (open)

**Found by** an independent tester (a model), from the code.

**Symptom.** After a node crashes during two backups of a task, the other nodes refuse that task's backups with 503 for up to 60 s. It was reproduced on simulated blob stores only.

**Cause.** `addIfBelowLimit` counts every lease until it expires. A voter cannot tell a crashed reader from a partitioned one, whose backup continues after the fault.

**Rejected.** Counting only recently renewed leases lets more than two backups hold disk space, which is what the limit bounds. A shorter lease fails a backup during a network fault.
A lease could name its node's process and end once that node has restarted, which changes the request and does not help while the node stays down.

**Test.** `TestLeasesOfCrashedReadersDoNotRefuseNewReader` is an expected failure. It also requires that the refusal ends with the leases.
