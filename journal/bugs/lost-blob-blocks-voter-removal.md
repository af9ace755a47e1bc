# A lost blob blocked the removal of a dead voter

**Found by** an independent tester (a model).

**Symptom.** `acfl member remove` timed out after the discard.

**Cause.** The voter's removal waited for the blob, and the blob's replacement for the voter.

**Fix.** A membership change skips the blobs of a marked group that a majority of the voters lacks.

**Test.** `TestDeadVoterCanBeRemovedAfterDiscardOfLostBuffer`.

**Open.** A group's lost centroid stalls the epoch until every voter answers, so that voter must still be replaced (`TestDeadVoterCanBeRemovedAfterLossOfCentroid`).
