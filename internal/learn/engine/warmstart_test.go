package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestUntrainedGroupServesTheCheckedModelOfANearGroup(t *testing.T) {
	const trained, near, far = 1, 2, 3
	for _, evaluatorShare := range []float64{1, 0} {
		c := newCheckedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{4, 0})
		c.clientRate, c.evaluatorShare = 0.3, evaluatorShare
		for range 20 {
			c.runEpoch(c.runRounds(6, trained), c.reports[c.Version]...)
			c.TaskTime += 300
		}
		c.runEpoch(nil)
		c.expectErrorBelow(trained, 0.3)
		if actual := slices.Equal(c.readVector(near, ServedModel), c.readVector(trained, ServedModel)); actual != (evaluatorShare == 1) {
			t.Errorf("with an evaluator share of %v, that the near group serves the trained model is %t", evaluatorShare, actual)
		}
		c.expectVector(far, ServedModel, c.InitialModel.(Values)...)

		c.optima[near] = c.InitialModel.(Values)
		c.runCheckedEpochs(40, 6)
		c.expectErrorBelow(near, 0.3)
	}
}

func TestSuccessorOfATrainedGroupKeepsTheMergedModel(t *testing.T) {
	const trained, successor, merged = 1, 2, 3
	c := newCheckedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{10, 2})
	c.clientRate, c.evaluatorShare = 0.3, 1
	for range 20 {
		c.runEpoch(c.runRounds(6, trained), c.reports[c.Version]...)
		c.TaskTime += 300
	}
	c.evaluatorShare = 0
	c.runEpoch(c.runRounds(1, successor))
	c.runEpoch(c.runRounds(12, merged))
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: merged, Successor: successor})
	expected := c.readVector(successor, ServedModel)
	c.Groups[trained].ReleasedVersion = c.Version
	c.runEpoch(nil)
	c.expectVector(successor, ServedModel, expected...)
}
