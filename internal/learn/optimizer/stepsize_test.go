package optimizer

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestFirstStepSizeExtrapolatesOnlyWhereClientsLeaveRoom(t *testing.T) {
	getEqualRate := func(int, int) float64 { return 0.1 }
	for name, test := range map[string]struct {
		getClientRate                        func(row, column int) float64
		clientNoise, taskStepSize, low, high float64
	}{
		"uneven rows and clients that disagree": {getZipfRate, 0.1, 0, 5, 20},
		"uneven rows and clients that agree":    {getZipfRate, 0, 0, 1.5, 1.7},
		"even rows":                             {getEqualRate, 0.1, 0, 1.5, 1.7},
		"deltas as large as the parameters":     {getZipfRate, 10, 0, 1.5, 1.7},
		"other groups' step size":               {getEqualRate, 0.1, 7, 7, 8},
		"that and clients that agree":           {getEqualRate, 0, 7, 1.5, 1.7},
	} {
		g := newTestGroup(1, 0.01, 0, test.clientNoise)
		g.getClientRate, g.release.TaskStepSize = test.getClientRate, test.taskStepSize
		g.runReleases(1)
		expectWithin(t, "the step size with "+name, g.StepSize, test.low, test.high)
	}
}

func TestStepSizeAdaptsToTheClientRate(t *testing.T) {
	slow, fast := newTestGroup(1, 0.1, 0.001, 0.01), newTestGroup(1, 0.01, 1, 0.1)
	slow.runReleases(20)
	expectWithin(t, "the step size for slow clients", slow.StepSize, 6, math.Inf(1))
	fast.release.TaskStepSize = 6
	fast.runReleases(20)
	expectWithin(t, "the step size for clients that converge", fast.StepSize, 0, 3)
}

func TestGroupWithLittleEvidenceFollowsTheOthersStepSize(t *testing.T) {
	g := newTestGroup(1, 0, 0.01, 0.01)
	g.runReleases(1)
	g.StepSize, g.StepSizeEvidence, g.release.TaskStepSize = 2, 1, 8
	expectWithin(t, "the step size", g.selectStepSize(testSettings, g.release, g.updateMoments(g.release)), 3.99, 4.01)
}

func TestStaleNightAdaptsAsOneRound(t *testing.T) {
	hasTrials := true
	runNight := func(cosine float64) *State {
		state := &State{StepSize: 10, Damping: initialDamping, RoundMass: 500}
		for staleness := 5.0; staleness <= 500; staleness += 5 {
			state.adaptToCosine(testSettings, &Release{Aggregate: &aggregator.Aggregate{Mass: 5}, HasTrials: hasTrials}, cosine, staleness)
		}
		return state
	}
	expectWithin(t, "the evidence", runNight(0).StepSizeEvidence, 0.8, 1.3)
	expectWithin(t, "the step size after a cosine of 0.3", runNight(0.3).StepSize, 20, 35)
	expectWithin(t, "the step size after the reversal that noise causes", runNight(-0.1).StepSize, 10, 12)
	expectWithin(t, "the step size after a cosine of -0.5", runNight(-0.5).StepSize, 3, 6)
	hasTrials = false
	expectWithin(t, "the unchecked step size after a cosine of 0.3", runNight(0.3).StepSize, 10, 11)
	expectWithin(t, "the unchecked step size after a cosine of 0.9", runNight(0.9).StepSize, 20, 40)
}

func TestDampingAveragesNoiseAndFallsAfterADrift(t *testing.T) {
	g := newTestGroup(1, 0.1, 0.5, 0.05)
	finalError := g.runReleases(300)
	expectWithin(t, "the error", finalError, 0, 0.004)
	expectWithin(t, "the damping", g.Damping, 100, initialDamping+testSupport)
	tensor.Axpy(1, tensor.DrawNormal(g.random, testParameterCount, 0.1), g.optimum)
	finalError = g.runReleases(100)
	expectWithin(t, "the error after a drift", finalError, 0, 0.02)
}

func TestEndlessReversalsLeaveAGroupAbleToLearn(t *testing.T) {
	state := &State{StepSize: 10, Damping: initialDamping, RoundMass: 100}
	for range 200 {
		state.adaptToCosine(testSettings, &Release{Aggregate: &aggregator.Aggregate{Mass: 5}, Support: 10}, -1, 5)
	}
	if state.StepSize != 0.1 || state.Damping != 15 || state.RoundMass != 20 {
		t.Errorf("the state is %v, expected the step size 0.1, the damping 15 and the round mass 20", state)
	}
}
