# An erasure's error did not name the stalled task

**Found by** an independent tester (a model).

**Cause.** The node names the task after 2 minutes, and the library gave up after 1.

**Fix.** Erasures and blocks wait at least 150 s for a reply. With a single endpoint that is silent, they therefore fail 90 s later.

**Test.** `TestErasureErrorNamesStalledTask`, which failed before the fix.

**Rerun.** The finder's script passed. Since `acfl cluster status` [waits for a restarted node's updates](rolled-back-node-lacks-data.md), its set-up no longer
succeeds with a stalled task; a copy without that wait is used.
