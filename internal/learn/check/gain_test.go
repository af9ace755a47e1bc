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

func TestHarmfulSubstituteIsRejectedAmongManyNeighbors(t *testing.T) {
	state, route := &State{}, Route{Substitute: 1}
	reportHarm := func(client uint64, route Route) {
		state.AddReport(Report{Request: Request{Route: route}, Client: client, ServedLoss: 4, Losses: []float32{5}}, 0, 0)
	}
	for client := range uint64(100) {
		reportHarm(client, Route{Substitute: 2 + client%20})
	}
	for client := range uint64(minGainClientCount) {
		reportHarm(100+client, route)
	}
	if isPreferred := state.PrefersSubstitute(route, true, 100); isPreferred || len(state.SubstituteGains) > maxGainCount {
		t.Errorf("PrefersSubstitute is %t with %d gains, expected false with at most %d", isPreferred, len(state.SubstituteGains), maxGainCount)
	}
}
