# A spare of 0.3.0 keeps an erased signature

**Found by** an independent tester (a model).

**Symptom.** A client uploads three times on 0.3.0. After the upgrade, a restore and the client's erasure, a backup has a spare's centroid with a cosine of 0.97 to 0.99 to its signature (5 of 6 runs), for 1 to 3 days of task time.
With a paused reviewer it needs no restore, and live groups keep such a centroid too. After the reviewer resumed, one stayed in a fold's checkpoint for all 3 days of the run.
The tester's controls passed: one upload, state of this release, and a running reviewer without a restore (11 runs).

**Cause.** 0.3.0 stores no `CentroidClient`. For a seed that has won several signatures, `inferMainClient` sets one only in an initial group whose recent updates name exactly one client. A spare has no recent updates.
By reading, only the reviewer's `erasedSpares` then removes the centroid, which needs a running reviewer and the client's stored sample.

**Fix.** Open. Two attempts gave such a seed the owner `unknownClient`, so that any erasure resets it. Each ran on one real node, with state that 0.3.0 wrote, three times for each row:

| Runs in which the signature remains | Unchanged | Every seed | Spares only |
|---|---|---|---|
| After a restore | 3 | 0 | 0 |
| Paused reviewer | 3 | 0 | 1, in a live group |
| Paused reviewer, and one more upload of the client after the upgrade | Not run | 2; the third had no such centroid | 3 |

The last row defeats both. By reading, the upload counts as another client's than `unknownClient`, so neither has 90% of the weight.

Then four communities of 16 clients trained on 0.3.0 for 10 epochs, to 0.1 to 0.7% of the initial model's loss. One client was erased just after the upgrade.

- **Every seed** (no early return in `inferMainClient`) resets each trained group that still has no `CentroidClient`. With the reviewer paused before the upgrade, that was all four groups in 3 of 3 runs.
  The loss of 11 of the 12 communities rose to 71 to 223% of the initial model's, and was 52 to 164% three epochs later. The unchanged code stayed at 0.4% or less.
  A running reviewer hid the damage: only one group lost its centroid, and no loss rose (9 of 9 runs). The other three already had a `CentroidClient` in the 3 runs that read it.
  At least five existing tests fail, among them `TestErasureResetsOnlyACentroidOfThatClientAlone` and `TestUnrelatedErasureKeepsModelsOfLegacyMerge`. Rejected: it is worse than the bug.
- **Spares only** (`!hasOneSignature && !s.Spare`) changed no group's centroid mass or loss in 12 of 12 runs, and the existing tests of `grouping`, `engine` and `review` pass. By reading, any erasure then also resets a spare of 0.3.0 that is collecting a new community.
  Not applied: it leaves the live groups and the last row, and has had neither an independent tester nor a run in a mixed cluster. It is the starting point for a fix.

**Test.** `TestErasureRemovesRepeatedSignatureFromLegacySpare`, an expected failure, which both attempts turn into a pass. It removes `CentroidClient` from a new spare, and reads no file of 0.3.0. The live group and the upload after the upgrade have no test.

**Cost.** None.
