package check

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestMajorityOfSomeClientsIsNoQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		estimatedCount     float64
		otherReporterCount int
		isPassed           bool
	}{"the group has 30 clients": {30, 0, false}, "5 other clients report": {15, 5, false}, "all clients have voted": {15, 0, true}} {
		state, population := newTrialState(), Population{EstimatedCount: test.estimatedCount, IsTruncated: true}
		for client := range test.otherReporterCount {
			state.AddReport(Report{Client: uint64(100 + client)}, 0)
		}
		for client := range 15 {
			population.RecentClients = append(population.RecentClients, uint64(client))
			state.AddReport(newReport(client, 0, 0, []float64{-0.1, 0.01}[client%2]), 0)
		}
		result := state.DecideTrial(population, 8, 0)
		require.True(t, (result.GetVerdict() == Result_VERDICT_PASSED) == test.isPassed, "%s: 8 favorable votes of 15 gave %v; a pass is expected: %t", name, result, test.isPassed)
	}
}

func TestResentReportChangesNothing(t *testing.T) {
	state, report := newTrialState(), newReport(1, 1, 1, 1)
	state.AddReport(report, 10)
	expected := proto.CloneOf(state)
	state.AddReport(report, 3600)
	require.True(t, proto.Equal(state, expected), "the state is %v, expected %v", state, expected)
}

func TestLateReportsOfOneClientDelayNoTrial(t *testing.T) {
	state := newTrialState()
	for index := range 100 {
		state.AddReport(Report{Request: Request{TaskTime: float64(index)}, Client: 100}, 3600)
	}
	for client := range 5 {
		report := newReport(client, -1, -1, -2)
		report.TaskTime = 3600
		state.AddReport(report, 3601)
	}
	require.True(t, state.DecideTrial(Population{}, 8, 3602) != nil, "the trial is open; the median latency is %v, expected 1", state.MedianLatency)
}

func TestTiedVotesAreAbstentions(t *testing.T) {
	for difference, expected := range map[float64]Result_Verdict{-0.5: Result_VERDICT_PASSED, 0.5: Result_VERDICT_WORSE} {
		result := runTrial(&State{}, func(client int) Report {
			if client%10 != 0 {
				return newReport(client, 0, 0, 0)
			}
			return newReport(client, 0, 0, difference)
		})
		require.True(t, result.Verdict == expected, "the difference %v of a tenth of the clients gave %v, expected %v", difference, result, expected)
	}
}

func TestRestartKeepsOffersOfReportersConfirmed(t *testing.T) {
	const clientCount = 20
	state := &State{}
	for client := range uint64(clientCount) {
		state.AddReport(Report{Client: client}, 0)
		state.RecordUpdate(true, 1)
	}
	state = state.Restart(1)
	for index := range uint64(10 * clientCount) {
		state.RecordUpdate(true, 1)
		state.ConfirmOffer(Offer{Client: index % clientCount, Balance: 1, IsEvaluator: true}, 1)
	}
	require.True(t, state.estimateEvaluatorShare() == 1, "the evaluator share is %v, expected 1", state.estimateEvaluatorShare())
}

func TestOccasionalTiesCountAgainstTheQuorum(t *testing.T) {
	// In each pattern, + is a report of a gain, - one of a loss, and = a tie.
	for pattern, isPassed := range map[string]bool{"+++++": true, "=+++++++": true, "===+++++": false, "==========+++++": false, "========--++++++++++++++": false, "========++++++++++++++++": true} {
		state := newTrialState()
		for client, symbol := range pattern {
			state.AddReport(newReport(client, 0, 0, map[rune]float64{'+': -0.1, '-': 0.01}[symbol]), 0)
		}
		result := state.DecideTrial(Population{}, 8, 0)
		require.True(t, (result.GetVerdict() == Result_VERDICT_PASSED) == isPassed, "the reports %s gave %v; a pass is expected: %t", pattern, result, isPassed)
	}
}
