# After an erasure or a restore, one client supplies 80% of a release

**Found by** an independent tester (a model), with `lost_sketch_exceeds_share.py --erase` or `--restore` on 3 nodes. The control gives 40%. It was no worse than before the [sketches](parallel-deltas-dominate-release.md).

**Cause.** A contributor's erasure removes the sketches of all clients, and a backup omits them. That buffer was never sketched again, so its release had only the earlier conditions.

**Failed attempt.** `Commit` restarted each lost sketch from the slot's measured norm. The script's share fell to between 0.46 and 0.53 in four runs, since later deltas then count as orthogonal to the buffered ones. It was not kept.

**Fix.** The sketches restart at zero, and each slot keeps the norm that was last measured. By the triangle inequality, that plus the norm of the new sketch bounds the client's contribution.
In the total the two parts count as orthogonal, so that no slot hides a dominant client. Every client can then exceed the limit, so those near or below the mean keep their weight.
The same restart follows the updates that were never sketched, such as those of 0.3.0.

**Test.** `TestParallelDeltasAfterSketchLossDoNotDominateRelease`, with one loss and with merges. The script gives 40% in both modes.

**Cost.** Up to 18 bytes for each slot. One loss delayed no tested buffer without a dominant client.

**Open.** The bound does not outlast [repeated losses within one buffer](repeated-erasures-stall-releases.md).
