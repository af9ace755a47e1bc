# A retired group without sketches disabled its successor's bound of 40%

**Found by** an independent tester (a model). One client supplied 75 to 79% of the successor's next release.
The retired group's one buffered update predated the upgrade from 0.3.0, a restore, its client's erasure or an increase of `min_release_clients` from 2.

**Cause.** A retirement zeroed the retired buffer's sketches. If it had none, the fold left the successor's sketches incomplete, so they were ignored.

**Fix.** A retirement gives every slot a sketch of zeros, whether it had one or not. The retired contributions are negligible by design.

**Test.** `TestRetirementWithoutSketchesKeepsThoseOfTheSuccessor`.

**Cost.** None.
