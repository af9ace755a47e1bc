package check

import "testing"

func TestPassedTrialUpdatesTheGainsOfItsVoters(t *testing.T) {
	state := &State{Unproven: true, Trial: &Trial{Version: 1}}
	for client := range minClientCount {
		reportInitialGain(state, client, 1, -0.1, 0)
		state.Trial.Votes = append(state.Trial.Votes, &Vote{Client: uint64(client), ServedLoss: testServedLoss, Differences: []float32{-0.05, -0.08, -0.2}})
	}
	result := state.DecideTrial(Population{}, 2, 0)
	if state.ReviewCoverage(0); result.GetFraction() != 1 || state.Unproven {
		t.Errorf("Unproven is %t after the result %v, expected a release that is better than the initial model", state.Unproven, result)
	}
}
