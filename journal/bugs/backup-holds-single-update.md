# A backup can hold one client's update

**Found by** an independent reader (a model), as a [contradiction](document-contradictions.md) to S08.

**Symptom.** After one upload to a real node, a backup had a vector with a cosine of 1.00 to that delta. So had a backup of 0.3.0.

**Cause.** A backup holds each group's buffered sum and working model, and a group can have one contributor.

**No fix exists** that keeps O06: a backup must restore every acknowledged update. Encrypting it would need a key outside the backup and the cluster, since a restore needs nothing else.

**Test.** `TestBackupAloneDoesNotRevealUpdateOfOnlyContributor` is an expected failure.
