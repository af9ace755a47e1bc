# The discard of a stalled epoch missed idle groups

**Found by** an independent tester (a model).

**Symptom.** The stall ended, but backups failed until another discard.

**Cause.** An owner reused the steps that it had saved before the discard.

**Fix.** The leader's request says whether a discard is pending, and a step is reused only for the same value. An attempt during which a discard arrives is repeated.

**Test.** `TestDiscardOfStalledEpochRemovesLostBufferOfIdleGroup`.

**Cost.** That epoch writes its blobs once more.
