# Two lost probes restarted a Go upload

**Found by** an independent tester (a model). It is the case that an [earlier fix](lost-probe-restarts-upload.md) left.

**Symptom.** At 16 KiB/s with a 32 KiB queue and three endpoints, 12 devices restarted 17 uploads in 53 rounds.

**Cause.** A saturated link passes some probes by chance, and one passed probe of another node counted as proof of a healthy link.

**Failed attempt, reverted.** While the first node's probes time out, both nodes are probed in turn, for as long as the attempt has lasted beyond its first second, up to 5 s.
A failed probe of the other node discards that evidence. The same run of 300 s had 4 restarts in 61 rounds.

**Why it was reverted.** It [delayed the failover from several paused nodes](slow-go-failover-with-paused-minority.md). The bug is open; the cluster deduplicates the repeated upload.

**Test.** `TestTwoLostProbesDoNotRestartUpload` is an expected failure.
