# `acfl cluster status` succeeded while a node of 0.3.0 stored no payloads

**Found by** an independent tester (a model).

**Symptom.** During a rolling upgrade the command printed that node's alarm and exited with 0. The next step stopped all uploads.

**Cause.** A node of 0.3.0 does not know the probe's method, so only its role was checked.

**Fix.** The probe reads that node's capacity report, which every node already polls each second for each task. It fails if the report has no room beyond the unpublished updates.

**Cost.** None beyond that of [the first fix](status-succeeds-with-full-disk.md).

**Limit.** The report does not show a write error on a disk with free space, and only an upgraded node probes.

**Test.** `TestProbeReportsEarlierVoterWithFullDisk` fails without the fix.
The finder's script and its control pass with the released binary.
