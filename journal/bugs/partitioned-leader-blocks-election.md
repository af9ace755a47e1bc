# A former leader that nobody could elect blocked the election

**Found** in the review of the known limits of 0.4.0 (K9). The triage (a model) showed that it also affects 4, 6 and 12 voters, and wrote the prototype.

**Symptom.** A former leader with an uncommitted entry answered a restarted node's polls, but reached no majority. The restarted node refused
its vote to everybody else, for ever and without an alarm. With the former leader dead, the same nodes elected at once.

**Cause.** The floor below which a restarted node supports no log was the maximum of all answers.

**Fix.** After two grace periods the floor is the lowest position whose answers still intersect every majority. That is the floor of an
execution in which the other answers were lost, which `models/recovery` covers; the model now also takes this step.

**A second cause.** With 12 voters the test still failed in 4 of 60 runs, which first looked like split votes. A trace showed that each
candidate got all votes, learned from one of them that the former leader had restarted, and gave up its term, as the fences require.
So up to six terms failed, and [the backoff of that time](split-votes-at-long-round-trips.md) took over 10 s. Pre-votes now carry the fences too, and 150 of 150 runs passed.

**Cost.** After 10 s without a leader the floor no longer covers two older images at once, which were not tolerated before either.

**What remains.** With a bare odd majority, such as 3 of 5, the other answers do not intersect every majority. That is the limit of every
restart in such a cluster. The node now raises an alarm that names `--trust-disk`, and that flag ends the wait.

**Tests.** `TestUncommittedEntryOfPartitionedLeaderDoesNotBlockElection` and `TestTrustedDiskEndsWaitForUncommittedEntryOfPartitionedLeader`. Both failed without the fix.
