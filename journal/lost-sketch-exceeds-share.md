# After an erasure or a restore, one client supplies 80% of a release

**Found by** the independent tester `learning` (a model), with `lost_sketch_exceeds_share.py --erase` or `--restore` on 3 nodes. The control gives 40%. It is still open, and no worse than before the [sketches](parallel-deltas-dominate-release.md).

**Cause.** A contributor's erasure removes the sketches of all clients, and a backup omits them. That buffer is never sketched again, so its release has only the earlier conditions.

**Failed attempt.** `Commit` restarted each lost sketch from the slot's measured norm. The script's share fell to between 0.46 and 0.53 in four runs, since later deltas then count as orthogonal to the buffered ones. It was not kept.

**Not tried.** An erasure could clear only its client's segment, and a slot could store the norm that its sketch lacks. Counting that norm as parallel also overstates the other clients, which can hide a dominant one.

**Test.** `TestParallelDeltasAfterSketchLossDoNotDominateRelease` is an expected failure.
