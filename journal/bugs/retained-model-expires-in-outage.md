# A retained model expires during an outage or a pause (open)

**Found by** an independent tester (a model), as a lead from a random history. The developers reproduced it on 3 nodes.

**Symptom.** An operator merged a community of 12 into an unrelated one, and ended the task for 20 days. The community then got the initial model: its error rose from 0.18 to 1.07,
and took 5 rounds to fall below the 0.30 of local-only training. With paused releases it rose even without an outage, and stayed there. After an outage of one hour it did not change.

**Cause.** The community gets its retained model until it has a group and a release of its own again. `stepCoverage` drops that model after `retire_after_s` of task time, even if no release was possible in that time.

**Attempt, not kept.** The limit was extended by twice `Pool.MeasureOutage`, and did not apply while the successor was paused. Both cases of the test passed, and on 3 nodes the error stayed at 0.15 or below.
But [security.md](../../docs/security.md) promises that a retained model and its centroid last at most `retire_after_s`, and `TestFoldedModelIsNotServedIfWithdrawnUnprovenOrExpired` failed.
No fix can both serve that model and delete it, so the limit on retention stays.

**Test.** `TestMergedCommunityKeepsTrainedModelThroughOutageOrPause`, an expected failure.
