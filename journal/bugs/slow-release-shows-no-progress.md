# A slow release showed no progress

**Found by** CI: `TestSlowEpochThatProgressesIsReportedButRefusesNoUpload` failed in 21 of 75 runs.

**Cause.** An owner reported progress after each seed. A release can read 16 candidates for the trunk in one step, which takes 8 s at the test's 0.5 s for each read.
After 5 s without progress the leader cancelled the attempt, and repeated it with a longer timeout. Some runs then stalled, and refused uploads.

**Fix.** Each read of a blob within a step is a unit of work, identified by the seed and the read's number. A repeated step repeats those numbers, so it is no progress.

**Failed attempt.** Identifying a read by its blob left 8 of 40 runs failing: without a cache, a step reads the model that many relatives share once for each of them.

**Test.** The same test, with its releases, failed 8 of 40 runs before, and passed 100 of 100 afterwards.
