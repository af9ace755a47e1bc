package engine

import (
	"slices"
	"testing"
)

// Each client overshoots so far that even a quarter of a candidate's first step raises the loss.
func TestDivergedCandidatesShortenTheStepsUntilOnePasses(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate = 300
	c.runCheckedEpochs(20, 6)
	c.expectErrorBelow(1, 0.3)
}

func TestTrialsLengthenStepsThatFallShort(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate, c.clientNoise = 0.01, 1
	c.runCheckedEpochs(1, 20)
	stepSize := c.Pool.GetSeed(1).GetState().Optimizer.StepSize
	c.runRounds(8, 1)
	c.runEpoch(nil, c.reports[c.Version]...)
	if state := c.Pool.GetSeed(1).GetState().Optimizer; state.StepSize < 1.5*stepSize || state.Expansion < 1 {
		t.Errorf("the state is %v, expected an expansion and well over the step size %v", state, stepSize)
	}
}

// The deltas lead from the initial model to the optimum. Added to the trained model, they would lead as far beyond it.
func TestUpdatesFromAnotherGroupsInitialModelKeepTheirBase(t *testing.T) {
	c := newTraining(t, []float32{10, 0}, []float32{-10, 0})
	updates := c.trainClients(300, 2)
	for range 10 {
		c.runEpoch(c.trainClients(6, 1))
	}
	c.Pool.GetSeed(1).GetState().Optimizer.Snapshots = nil
	for batch := range slices.Chunk(updates, 3) {
		for index := range batch {
			batch[index].Group = 1
		}
		c.runEpoch(batch)
	}
	c.expectErrorBelow(1, 0.6)
}
