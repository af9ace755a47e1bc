# Go restarted healthy uploads on a slow link

**Found by** an independent tester (a model).

**Symptom.** At 16 KiB/s with a 32 KiB queue and three endpoints, 15 uploads were restarted while six devices completed 18 rounds. No round failed.

**Cause.** The probe of the upload's node timed out in the link's queue. A later probe of another node passed, which counted as proof that the link was healthy.

**Partial fix.** The first node gets a second probe. The client waits for it for eight times the duration of the other node's probe, so a failover on a fast link is hardly delayed.
The tester's script now gives 4 restarts in 18 rounds, and its control with one endpoint none in 6.

**Failed attempt.** A wait for the whole probe timeout also left 4 restarts, and would add 750 ms to each failover from a paused node.

**Cost.** One more probe for each failover, and up to 750 ms if the other node answers slowly.

**Left.** Two lost probes still restart an upload. The cluster deduplicates it.

**Tests.** `TestOneLostProbeDoesNotRestartUpload`. `TestTwoLostProbesDoNotRestartUpload` is the expected failure.
