# One client supplied 60% of a release

**Found by** the developers (K42). A client with 12 parallel deltas, beside 8 clients with 12 orthogonal ones in the same row, had 60% of the change's squared norm. The limit is 40%.

**Cause.** The release condition took the deltas of all clients as parallel, and then all as orthogonal. In both cases that client has a ninth.

**Fix.** A buffer keeps a count sketch of each slot, and the limit also applies to the norms that those measure. While only they show a client to be dominant, its further updates get a ten-thousandth of their weight, so it cannot block the release.
The earlier conditions still apply.

**Tests.** `TestClientWithParallelDeltasDoesNotDominateRelease`, and `TestParallelDeltasDelayAReleaseUntilTheirShareIsWithinTheLimit` for a model that is longer than the sketch, a merge and a client that keeps sending.

**Cost.** Up to 64 KB for each buffer, also in the disk reserve, and one hash for each value of a delta: 2 ms for 1.4M values. An epoch skips both if its release is within the limit even in the worst case, as in a busy group.

A sketch describes one client's updates, so a backup omits it and an erasure removes it: `TestBackupOmitsSketchesOfBufferedUpdates`, `TestErasureRemovesTheSketchOfABufferedUpdate`.
An independent tester (a model) noted that a retirement passed sketches on without their clients, out of an erasure's reach. It now zeroes them; deleting them disabled the successor's own, as an independent tester (a model) showed (`TestRetirementPassesNoSketchToTheSuccessor`).

**Rejected.** Taking one client as parallel and the others as orthogonal needs no sketch. But 5 clients with 3 orthogonal deltas each would never release, since further updates raise that bound.

**What stays approximate.** Above 1,024 parameters a measured squared norm has a standard error of up to 4.4%. A first version let a share of 0.436 pass, so the tested client's now has a margin of 15%. The limit on amplified rows still has only the two cases.
So have the updates that were never sketched: those of 0.3.0, of such an epoch whose planned release was deferred, and of a buffer with `min_release_clients` of 2 or over 64 slots.
The bound [outlasts a restore or an erasure](lost-sketch-exceeds-share.md).
