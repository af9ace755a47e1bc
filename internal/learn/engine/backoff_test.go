package engine

import "testing"

// Each client overshoots so far that even a quarter of a candidate's first step raises the loss.
func TestDivergedCandidatesShortenTheStepsUntilOnePasses(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate = 300
	c.runCheckedEpochs(20, 6)
	c.expectErrorBelow(1, 0.3)
}
