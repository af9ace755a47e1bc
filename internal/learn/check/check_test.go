package check

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/testutil/require"
)

const testServedLoss = 4

func newTrialState() *State { return &State{Trial: &Trial{Version: 7}} }

func newReport(client int, differences ...float64) Report {
	report := Report{Request: Request{Trial: 7}, Client: uint64(client), ServedLoss: testServedLoss}
	for _, difference := range differences {
		report.Losses = append(report.Losses, float32(testServedLoss+difference))
	}
	return report
}

// runTrial adds one report at a time, until the trial ends.
func runTrial(state *State, getReport func(client int) Report) *Result {
	state.Trial = newTrialState().Trial
	for client := 0; ; client++ {
		state.AddReport(getReport(client), 0)
		if result := state.DecideTrial(Population{}, 8, 0); result != nil {
			return result
		}
	}
}

func TestVerdicts(t *testing.T) {
	for name, test := range map[string]struct {
		differences []float64
		expected    *Result
	}{
		"gain":       {[]float64{-0.01, -0.02, -0.03}, &Result{Verdict: Result_VERDICT_PASSED, Fraction: 1, ClientCount: 5}},
		"overshoot":  {[]float64{-0.01, -0.02, 0.1}, &Result{Verdict: Result_VERDICT_PASSED, Fraction: 0.5, ClientCount: 5}},
		"spike":      {[]float64{-0.01, 0.3, 2}, &Result{Verdict: Result_VERDICT_PASSED, Fraction: 0.25, Diverged: true, ClientCount: 5}},
		"small rise": {[]float64{0.01, 0.02, 0.03}, &Result{Verdict: Result_VERDICT_WORSE, ClientCount: 5}},
		"not finite": {[]float64{math.Inf(-1), math.Inf(1), math.NaN()}, &Result{Verdict: Result_VERDICT_WORSE, Diverged: true, ClientCount: 5}},
		"no change":  {[]float64{0, 0, 0}, &Result{ClientCount: maxVoteCount}},
	} {
		result := runTrial(&State{}, func(client int) Report { return newReport(client, test.differences...) })
		if result.LossChange, result.StandardError, result.BestFraction, result.Version, result.TrialVersion = 0, 0, 0, 0, 0; !proto.Equal(result, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, result, test.expected)
		}
	}
}

func TestBestFractionIsTheMinimumOfAQuadraticLoss(t *testing.T) {
	for _, test := range []struct{ slope, curvature, expected float64 }{{-0.25, 1, 0.125}, {-1.5, 0.25, 3}, {-1, 0, math.Inf(1)}, {1, 1, 0}, {1, -0.5, 0}} {
		var differences []float64
		for _, fraction := range Fractions {
			differences = append(differences, fraction*(test.slope+fraction*test.curvature))
		}
		if result := runTrial(&State{}, func(client int) Report { return newReport(client, differences...) }); result.BestFraction != test.expected {
			t.Errorf("the best fraction of %+v is %v", test, result.BestFraction)
		}
	}
}

func TestFalseReportsPassNoneOfManyBadCandidates(t *testing.T) {
	for _, falseDifference := range []float64{-1e9, -0.01} {
		random, state := rand.New(rand.NewPCG(1, 2)), &State{}
		for index := range 4000 {
			result := runTrial(state, func(client int) Report {
				if random.IntN(5) == 0 {
					return newReport(client, falseDifference, falseDifference, falseDifference)
				}
				rise := 0.1 + 0.02*random.NormFloat64()
				return newReport(client, rise/4, rise/2, rise)
			})
			if result.Verdict == Result_VERDICT_PASSED {
				t.Fatalf("false differences of %v passed bad candidate %d: %v", falseDifference, index, result)
			}
		}
	}
}

func TestPointMustBeatTheOffersOfItsVoters(t *testing.T) {
	for name, test := range map[string]struct {
		offerDifferences []float32
		expectedFraction float64
	}{
		"the offers are worse than a point": {[]float32{-0.25}, 1},
		"the offers are better than all":    {[]float32{-0.5}, 0},
		"a fifth claims a perfect offer":    {[]float32{0, 0, 0, 0, -1e9}, 1},
	} {
		result := runTrial(&State{}, func(client int) Report {
			report := newReport(client, -0.1, -0.2, -0.3, 0)
			report.IncludesHead, report.ServedLoss = true, testServedLoss+test.offerDifferences[client%len(test.offerDifferences)]
			return report
		})
		require.True(t, result.Fraction == test.expectedFraction, "%s: the result is %v, expected the fraction %v", name, result, test.expectedFraction)
	}
}

func TestTrialDoesNotWaitForDepartedReporters(t *testing.T) {
	const activeCount = 12
	for _, departedCount := range []int{0, 4, 18} {
		state := &State{}
		for client := range activeCount + departedCount {
			state.AddReport(Report{Client: uint64(client)}, 0)
		}
		state.Trial = newTrialState().Trial
		for round := range 2 {
			for client := range activeCount {
				state.AddReport(newReport(client, 0, 0, float64(client%2)-0.5), 0)
			}
			result := state.DecideTrial(Population{}, 8, 0)
			require.True(t, (result != nil) == (round == 1), "with %d departed reporters, round %d has the result %v", departedCount, round, result)
		}
	}
}

func TestMeasurementCountsOnlyReportsOnItsRunnerUpAndRevision(t *testing.T) {
	state := &State{}
	addReports := func(firstClient, count int, runnerUp uint64, taskTime, gain float64) {
		for client := firstClient; client < firstClient+count; client++ {
			report := newReport(client, gain)
			report.Request = Request{RunnerUp: runnerUp, TaskTime: taskTime}
			state.AddReport(report, taskTime)
		}
	}
	state.MeasureAgainst(2, 0, 0)
	addReports(0, gainClientCount-1, 2, 0, 9)
	state.MeasureAgainst(2, 1, 10)
	addReports(100, gainClientCount, 2, 9, 9)
	addReports(200, gainClientCount, 3, 10, 9)
	addReports(300, gainClientCount-1, 2, 10, 0.5)
	require.True(t, state.TakeMeasurement(Population{}, 0, 0, 10) == nil, "%d reports gave a measurement", gainClientCount-1)
	addReports(400, 1, 2, 10, 0.5)
	actual := state.TakeMeasurement(Population{}, 0, 0, 10)
	require.True(t, actual != nil && actual.RunnerUp == 2 && math.Abs(actual.Mean-0.5) < 1e-6, "the measurement is %+v, expected 0.5 over group 2", actual)
	require.True(t, state.TakeMeasurement(Population{}, 0, 0, 10) == nil, "the same reports gave a second measurement")
}

func TestLargeMinorityVetoesAPointThatHelpsTheMean(t *testing.T) {
	result := runTrial(&State{}, func(client int) Report { return newReport(client, 0, 0, []float64{0.3, -1, -2}[client%3]) })
	if result.Verdict == Result_VERDICT_PASSED {
		t.Errorf("a point that is 7%% worse for a third of the clients passed: %v", result)
	}
}

func TestPassRates(t *testing.T) {
	const trialCount, deviation = 2000, 0.02
	for name, test := range map[string]struct{ change, falseShare, falseChange, minRate, maxRate float64 }{
		"slightly worse":               {change: 0.005, maxRate: 0.05},
		"better, despite huge reports": {change: -0.02, falseShare: 0.2, falseChange: 1e9, minRate: 0.65, maxRate: 1},
		"far worse for 45% of clients": {change: -0.05, falseShare: 0.45, falseChange: 1, maxRate: 0.25},
	} {
		random, passedCount := rand.New(rand.NewPCG(1, 2)), 0
		for range trialCount {
			result := runTrial(&State{}, func(client int) Report {
				change := test.change + deviation*random.NormFloat64()
				if random.Float64() < test.falseShare {
					change = test.falseChange
				}
				return newReport(client, change/4, change/2, change)
			})
			if result.Verdict == Result_VERDICT_PASSED {
				passedCount++
			}
		}
		if rate := float64(passedCount) / trialCount; rate < test.minRate || rate > test.maxRate {
			t.Errorf("%s: %.3f of the trials passed, expected %v to %v", name, rate, test.minRate, test.maxRate)
		}
	}
}

func TestLateAndRepeatedReportsAreIgnored(t *testing.T) {
	state, late := newTrialState(), newReport(2, -1, -1, -1)
	late.Trial--
	for _, report := range []Report{newReport(1, 1, 1, 1), newReport(1, -1, -1, -1), late, newReport(3, -1)} {
		state.AddReport(report, 0)
	}
	if votes := state.Trial.Votes; len(votes) != 1 || votes[0].Differences[0] != 1 {
		t.Errorf("the votes are %v, expected only the first", votes)
	}
	if request := state.BuildRequest(1, 1, 0); request.CountModels() != 0 {
		t.Errorf("a client that has voted gets the request %+v, expected no model", request)
	}
}

func TestSmallGroupEndsItsTrials(t *testing.T) {
	for name, test := range map[string]struct {
		population Population
		roundCount int
		now        float64
		isDecided  bool
	}{
		"all clients have voted":      {Population{EstimatedCount: 3, RecentClients: []uint64{0, 1, 2}}, 1, 0, true},
		"the latest of many clients":  {Population{EstimatedCount: 300, RecentClients: []uint64{0, 1, 2}}, 1, 0, false},
		"the voters repeat at once":   {Population{EstimatedCount: 4, RecentClients: []uint64{0, 1, 2, 3}}, 3, 0, false},
		"the group is idle for a day": {Population{EstimatedCount: 4, RecentClients: []uint64{0, 1, 2, 3}}, 1, 2 * reporterMemorySeconds, false},
		"the other client has left":   {Population{EstimatedCount: 4, RecentClients: []uint64{0, 1, 2, 3}}, 3, 2 * reporterMemorySeconds, true},
	} {
		state := newTrialState()
		for range test.roundCount {
			for client := range 3 {
				state.AddReport(newReport(client, 0, 0, -1), 0)
			}
		}
		if result := state.DecideTrial(test.population, 8, test.now); (result != nil) != test.isDecided {
			t.Errorf("%s: the result is %v; one is expected: %t", name, result, test.isDecided)
		}
	}
	state := newTrialState()
	for client, difference := range []float64{-1, -1, -1, -1, 1e9} {
		state.AddReport(newReport(client, 0, 0, difference), 0)
	}
	if result := state.DecideTrial(Population{EstimatedCount: 5, RecentClients: []uint64{0, 1, 2, 3, 4}}, 8, 0); result.GetFraction() != 1 {
		t.Errorf("one false report of a group's five gave %v, expected the fraction 1", result)
	}
	if result := runTrial(state, func(index int) Report { return newReport(index%6+index/100*index, 0, 0, 0) }); result.ClientCount != 6 {
		t.Errorf("the result is %v, expected the repeats of 6 clients to end the trial", result)
	}
}

func TestRepeatedReportsOfOneClientEndNoTrial(t *testing.T) {
	const clientCount = 20
	state := &State{HeldCount: 3}
	for client := range clientCount {
		state.AddReport(Report{Client: uint64(client)}, 0)
	}
	result := runTrial(state, func(index int) Report {
		if index%30 != 0 {
			return newReport(0, 0, 0, 0)
		}
		return newReport(index/30%clientCount, 0, 0, -1)
	})
	if result.Verdict != Result_VERDICT_PASSED {
		t.Errorf("the result is %v, expected a pass", result)
	}
}

func TestOutdatedTrialIsReplaced(t *testing.T) {
	for _, test := range []struct {
		voteCount          int
		candidateMass, now float64
		expected           bool
	}{{0, 16, 3600, true}, {0, 16, 60, false}, {3, 16, 3600, false}, {3, 40, 3600, true}} {
		state := &State{CandidateVersion: 8, Lag: &Lag{ServedMass: 10}, Trial: &Trial{Version: 7, Mass: 15, Votes: make([]*Vote, test.voteCount)}}
		if state.NeedsTrial(test.candidateMass, 9, test.now) != test.expected {
			t.Errorf("NeedsTrial differs from the expectation in %+v", test)
		}
	}
}

func TestInstantReportsWaitForTypicalClients(t *testing.T) {
	const latencySeconds = 60
	state := newTrialState()
	for index := range 200 {
		state.AddReport(Report{Client: uint64(100 + index)}, []float64{0, latencySeconds, latencySeconds, latencySeconds, 6 * 3600}[index%5])
	}
	for client := range 5 {
		state.AddReport(newReport(client, -1, -1, -2), latencySeconds)
	}
	if result := state.DecideTrial(Population{}, 8, 1.5*latencySeconds); result != nil {
		t.Errorf("the trial ended before twice the median latency: %v", result)
	}
	if state.DecideTrial(Population{}, 8, 2.5*latencySeconds) == nil {
		t.Errorf("the trial is still open; the median latency is %v, expected %d", state.MedianLatency, latencySeconds)
	}
}

func TestEraseClientRemovesItsVotes(t *testing.T) {
	state := newTrialState()
	state.MeasureAgainst(3, 0, 0)
	for client := range 2 {
		report := newReport(client, 1, 1, 1, 1)
		report.RunnerUp = 3
		state.AddReport(report, 0)
	}
	state.EraseClient(0)
	state = require.Value(UnmarshalState(MarshalState(state)))
	if len(state.Reporters) != 1 || state.Reporters[0].Client != 1 {
		t.Errorf("the reporters are %v, expected only client 1", state.Reporters)
	}
	for _, votes := range [][]*Vote{state.Trial.Votes, state.Gain.Votes} {
		if len(votes) != 1 || votes[0].Client != 1 {
			t.Errorf("the votes are %v, expected only that of client 1", votes)
		}
	}
}

func TestSampleFitsTheBudgetAndFavorsQuietGroups(t *testing.T) {
	task, states := Traffic{ClientCount: 2_000_000, GroupCount: 50}, make([]State, 50)
	for rank := range states {
		for epoch := range 20 {
			states[rank].RecordEpoch(Traffic{}, 1500/(rank+1), 10, float64(10*epoch+10))
		}
		task.UpdatesPerSecond += states[rank].UpdatesPerSecond
	}
	var sampledPerSecond float64
	for rank := range states {
		sampledPerSecond += states[rank].UpdatesPerSecond * states[rank].ComputeSampledShare(task)
	}
	if quietShare := states[49].ComputeSampledShare(task); math.Abs(sampledPerSecond-16.8) > 0.1 || quietShare < 0.06 {
		t.Errorf("%.1f check-ins a second are sampled, expected 16.8; the quietest group has the share %.3f, expected 0.06 or more", sampledPerSecond, quietShare)
	}
	if task.ClientCount = 79; states[0].ComputeSampledShare(task) != 1 {
		t.Error("a task of 79 clients does not ask all of them")
	}
}

func TestClientCannotRaiseItsChanceOfBeingSampled(t *testing.T) {
	for applicant, expected := range map[Applicant]bool{
		{Draw: 0.02, Balance: 1}: true, {Draw: 0.03, Balance: 1}: false, {Draw: 0.02, Balance: 1, HasReported: true}: false, {Draw: 0.02, Balance: 0.25}: false,
	} {
		if actual := applicant.IsSampled(0.025); actual != expected {
			t.Errorf("IsSampled of %+v is %t, expected %t", applicant, actual, expected)
		}
	}
}
