package optimizer

import (
	"math"
	"testing"
)

func TestTrialsControlTheStepSizeAndTheRadius(t *testing.T) {
	for name, test := range map[string]struct {
		trial               Trial
		stepSize, expansion float64
	}{
		"a linear loss":          {Trial{BestFraction: math.Inf(1), Mass: 20, HasPassed: true}, 20, 2},
		"that without a quorum":  {Trial{BestFraction: math.Inf(1), Mass: 20}, 10, 0.5},
		"that for half a round":  {Trial{BestFraction: math.Inf(1), Mass: 10, HasPassed: true}, 10 * math.Sqrt2, 1.5},
		"that for two rounds":    {Trial{BestFraction: math.Inf(1), Mass: 40, HasPassed: true}, 10 * math.Sqrt2, 1.5},
		"that without an update": {Trial{BestFraction: math.Inf(1), HasPassed: true}, 10, 0.5},
		"half of the best step":  {Trial{BestFraction: 2, Mass: 20, HasPassed: true}, 10, 1.5},
		"the best step":          {Trial{BestFraction: 1, Mass: 20, HasPassed: true}, 10, 0.5},
		"a worse candidate":      {Trial{Mass: 20}, 10, 0},
	} {
		state := &State{StepSize: 10, Expansion: 0.5, RoundMass: 20}
		state.AdaptToTrial(test.trial)
		expectWithin(t, "the step size after "+name, state.StepSize, test.stepSize-1e-9, test.stepSize+1e-9)
		expectWithin(t, "the expansion after "+name, state.Expansion, test.expansion, test.expansion)
	}
}

func TestTrialFarShortOfTheOptimumEndsTheDampingOfALargerFleet(t *testing.T) {
	state := &State{StepSize: 2, Damping: 300, RoundMass: 308}
	for range 3 {
		state.AdaptToTrial(Trial{BestFraction: 50, Mass: 8, HasPassed: true})
	}
	if state.Damping > 8 {
		t.Errorf("the damping is %.1f after three trials of the mass 8; expected at most that mass", state.Damping)
	}
}
