package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestRepeatedTrialsOfAPausedCandidateRaiseTheStepSizeOnce(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate, c.clientNoise = 0.01, 1
	c.applyOperation(api.Operation{Type: api.EventPause})
	c.runCheckedEpochs(1, 20)
	initial := c.Pool.GetSeed(1).GetState().Optimizer.StepSize
	for range 20 {
		c.runRounds(8, 1)
		c.runEpoch(nil, c.reports[c.Version]...)
	}
	if ratio := c.Pool.GetSeed(1).GetState().Optimizer.StepSize / initial; ratio <= 1 || ratio > 2 {
		t.Errorf("the step size grew by a factor of %v, expected one in (1, 2]", ratio)
	}
}

// Clipping reduces the client's delta in group 2 to under 1e-39 of its delta in group 1.
func TestMergeOfOneClientsTinyAndOrdinaryContributionsIsFinite(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{1, 0}, []float32{0, 1})
	tiny := c.newUpdates(8, 2, c.GetBase(2), Values{2e-15})
	for index := range tiny {
		tiny[index].DeltaNorm, tiny[index].ExampleCount = 2e-15, 1e6
	}
	c.runEpoch(append(tiny, c.newUpdates(8, 1, c.GetBase(1), Values{1})...))
	updates := append(c.newUpdates(1, 1, c.GetBase(1), Values{1}), c.newUpdates(1, 2, c.GetBase(2), Values{1e6})...)
	updates[0].Client, updates[1].Client, updates[1].DeltaNorm = grouping.ClientKey{99}, grouping.ClientKey{99}, 1e6
	c.runEpoch(updates)
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	for name := range c.Groups[1].Vectors {
		if values := c.readVector(1, name); !tensor.IsFinite(values) {
			t.Errorf("vector %q is %v, expected finite values", name, values)
		}
	}
}
