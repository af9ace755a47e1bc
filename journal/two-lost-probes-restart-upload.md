# Two lost probes restarted a Go upload

**Found by** the independent tester `devices` (a model). It is the case that an [earlier fix](lost-probe-restarts-upload.md) left.

**Symptom.** At 16 KiB/s with a 32 KiB queue and three endpoints, 12 devices restarted 17 uploads in 53 rounds.

**Cause.** A saturated link passes some probes by chance, and one passed probe of another node counted as proof of a healthy link.

**Partial fix.** While the first node's probes time out, both nodes are probed in turn, for as long as the attempt has lasted beyond its first second, up to 5 s.
A failed probe of the other node discards that evidence. The same run of 300 s now has 4 restarts in 61 rounds.

**Cost.** A long request leaves a paused node up to 5 s later. A new one leaves it up to nine probe latencies later. A refused or reset probe is not repeated more than before.

**Left.** More lost probes still restart an upload, which the cluster deduplicates. A client cannot distinguish any number of them from a paused node without waiting longer than a failover should take.
Expected failure: `TestThreeLostProbesDoNotRestartUpload`.

**Tests.** `TestTwoLostProbesDoNotRestartUpload` and `TestLateProbeFailuresMoveOnlyRequestOfPausedNode`.
