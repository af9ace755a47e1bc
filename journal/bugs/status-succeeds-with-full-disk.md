# `acfl cluster status` succeeded while a node stored no payloads

**Found by** an independent tester (a model). Release 0.3.0 has the bug too.

**Symptom.** Node 3 of 3 had 100 MiB free, and the command exited with 0. The next step of a rolling upgrade stopped node 1, and none of 147 uploads got a receipt. Nothing was lost.

**Cause.** The probe ignored the payload stores, and its wait for margin fragments skips a voter that refuses them.

**Fix.** A node fails the probe while the payload store of any task with a model refuses writes, for lack of space or after a write error.
Requiring that of every task, as the finder suggested, would have left the outage for a single task whose reserve does not fit.

**Cost.** The command also fails while a task is suspended on every node, or the load fills the disks, until space is added, the task is deleted or the load falls.

A node of 0.3.0 does not answer the probe, and needed [another fix](status-ignores-full-disk-of-earlier-release.md).

**Test.** `TestProbeReportsMemberThatStoresNoPayloads` fails without the fix.

**Reruns.** The finder's script showed the bug before the fix, and passed twice after it. Its control passed.
The rerun frees the disk before the script's final wait for the command, which otherwise times out.
