package check

import (
	"math"
	"math/rand/v2"
	"testing"
)

// reportInitialGain adds the report of a client that was given the initial model.
func reportInitialGain(state *State, client int, similarity, gain float32, releasedMass float64) {
	request := Request{Route: Route{Deployed: InitialSource, Similarity: similarity, Position: Uncovered}}
	state.AddReport(Report{Request: request, Client: uint64(client), ServedLoss: testServedLoss, Losses: []float32{testServedLoss - gain}}, releasedMass, 0)
}

func reportSubstituteGain(state *State, client int, gain, now float64) {
	request := Request{Route: Route{Substitute: 2}, TaskTime: now}
	state.AddReport(Report{Request: request, Client: uint64(client), ServedLoss: testServedLoss, Losses: []float32{float32(testServedLoss + gain)}}, 0, now)
}

func isAnyGroup(uint64) bool { return true }

func TestThresholdSeparatesHelpedFromHarmedClients(t *testing.T) {
	for name, test := range map[string]struct {
		helped, harmed []float32
		isNoisy        bool
		expected       float64
	}{
		"no report":                {expected: 0.5},
		"helped":                   {helped: []float32{0.7, 0.4}, expected: 0.2},
		"helped and harmed":        {helped: []float32{0.7, 0.4}, harmed: []float32{0.3}, expected: 0.35},
		"one helped outlier":       {helped: []float32{0.6, 0.1}, harmed: []float32{0.2, 0.15}, expected: 0.4},
		"one harmed client":        {harmed: []float32{0.6}, expected: 0.5},
		"harmed minority":          {helped: []float32{0.6, 0.55, 0.52}, harmed: []float32{0.62, 0.61}, expected: 0.26},
		"harmed majority":          {helped: []float32{0.52}, harmed: []float32{0.6, 0.55}, expected: maxThreshold},
		"harmed up to typical":     {helped: []float32{0.7}, harmed: []float32{0.6, 0.68, 0.75}, expected: TypicalSimilarity},
		"helped beyond the border": {helped: []float32{0.7, 0.75}, harmed: []float32{0.5, 0.55, 0.6}, expected: maxThreshold},
		"noisy similarities":       {helped: []float32{0.1}, harmed: []float32{0.6, 0.55}, isNoisy: true, expected: 0.05},
		"centroid near the origin": {helped: []float32{0.2, -0.5}, expected: -0.5},
	} {
		state := &State{}
		for index, similarity := range test.helped {
			reportInitialGain(state, index, similarity, 1, 0)
		}
		for index, similarity := range test.harmed {
			reportInitialGain(state, 100+index, similarity, -1, 0)
		}
		if actual := state.ComputeThreshold(test.isNoisy); math.Abs(actual-test.expected) > 1e-6 {
			t.Errorf("%s: the threshold is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestGainOfAMinorityLastsUntilTheMassDoublesOrItIsErased(t *testing.T) {
	for _, removeGain := range []func(*State){func(state *State) { state.ReviewCoverage(201) }, func(state *State) { state.EraseClient(0) }} {
		state := &State{}
		reportInitialGain(state, 0, 0.25, 1, 100)
		for client := range 100 {
			reportInitialGain(state, 1+client, 0.75, 1, 150)
		}
		state.ReviewCoverage(200)
		before := state.ComputeThreshold(false)
		if removeGain(state); before != 0.125 || state.ComputeThreshold(false) != 0.375 || len(state.InitialGains) != maxStratumGainCount {
			t.Errorf("the threshold went from %v to %v with %d gains, expected 0.125, 0.375 and one full stratum", before, state.ComputeThreshold(false), len(state.InitialGains))
		}
	}
}

func TestFalseReportsDoNotTakeAGroupsModelFromItsClients(t *testing.T) {
	const reportCount = 20000
	state, random, substitutedCount := &State{Trailing: true}, rand.New(rand.NewPCG(1, 1)), 0
	for client := range reportCount {
		gain := 0.1 + 0.05*random.NormFloat64()
		if random.IntN(5) == 0 {
			gain = -1
		}
		reportSubstituteGain(state, client, gain, 0)
		if state.ReviewTrailing(isAnyGroup, Population{EstimatedCount: 1000}); state.PrefersSubstitute(Route{Substitute: 2}, state.Trailing, 15) {
			substitutedCount++
		}
	}
	if substitutedCount > reportCount/200 {
		t.Errorf("the substitute was preferred after %d of %d reports, expected at most 0.5%%", substitutedCount, reportCount)
	}
}

func TestRemainingClientsOfAShrunkenGroupMoveToABetterSubstitute(t *testing.T) {
	state := &State{}
	for client := range 20 {
		reportSubstituteGain(state, client, 0.3, 0)
	}
	for client := range 2 {
		reportSubstituteGain(state, client, -0.3, gainMemorySeconds+1)
	}
	for _, clientCount := range []float64{20, 3} {
		state.ReviewTrailing(isAnyGroup, Population{EstimatedCount: clientCount})
		if actual := state.PrefersSubstitute(Route{Substitute: 2}, state.Trailing, 15); actual != (clientCount == 3) {
			t.Errorf("that 2 of %v clients choose the substitute is %t", clientCount, actual)
		}
	}
}

func TestReleaseWithdrawsTheModelFromAMinorityThatItHarms(t *testing.T) {
	state := &State{}
	reportInitialGain(state, 0, 0.25, 0.1, 0)
	before := state.ComputeThreshold(false)
	result := runTrial(state, func(client int) Report {
		if client == 0 {
			return newReport(client, 0.05, 0.1, 0.2)
		}
		return newReport(client, -0.1, -0.2, -0.3)
	})
	if after := state.ComputeThreshold(false); result.Fraction != 1 || before > 0.25 || after <= 0.25 {
		t.Errorf("the result %v moved the threshold from %v to %v, expected a release that raises it above 0.25", result, before, after)
	}
}

func TestUncoveredOrForeignClientsCannotReplaceTheServedModel(t *testing.T) {
	for route, isReplaced := range map[Route]bool{{Position: Atypical}: true, {Position: Uncovered}: false, {Position: Atypical, IsForeign: true}: false} {
		state := &State{Comparison: &Comparison{Version: 7}}
		for client := range maxClientCount {
			state.AddReport(Report{Request: Request{Comparison: 7, Route: route}, Client: uint64(client), ServedLoss: 4, Losses: []float32{3, 3}}, 0, 0)
		}
		if result := state.DecideComparison(Population{}, 0); (result.Winner != nil) != isReplaced {
			t.Errorf("route %+v: the winner is %v", route, result.Winner)
		}
	}
}

func TestForeignMajorityDecidesOnlyAfterADay(t *testing.T) {
	state := &State{}
	runTrial(state, func(client int) Report { return newReport(client, -0.1, -0.2, -0.3) })
	state.Trial = newTrialState().Trial
	for _, now := range []float64{3600, reporterMemorySeconds + 1} {
		for client := range maxClientCount {
			report := newReport(client, -0.1, -0.2, -0.3)
			report.Route.IsForeign = client%4 != 0
			state.AddReport(report, 0, 0)
		}
		if result := state.DecideTrial(Population{}, 8, now); (result != nil) != (now > reporterMemorySeconds) {
			t.Errorf("the result after %v s is %v", now, result)
		}
	}
}

func TestRetainedModelIsSupersededAmongManyNeighbors(t *testing.T) {
	state, retained := &State{}, &RetainedModel{Group: 1}
	state.AddRetainedModel(retained)
	for client := range uint64(300) {
		state.AddReport(Report{Request: Request{Route: Route{Substitute: 1 + client%30}}, Client: client, ServedLoss: 4, Losses: []float32{5}}, 0, 0)
	}
	if !state.IsSuperseded(retained) || len(state.SubstituteGains) > 2*maxGainCount {
		t.Errorf("that the model is superseded is %t, with %d gains", state.IsSuperseded(retained), len(state.SubstituteGains))
	}
}
