package check

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOnlyATrialOfLaterUpdatesBoundsAMeasurement(t *testing.T) {
	state := &State{}
	state.MeasureAgainst(2, 0, 0)
	addVotes := func(first, end uint64) {
		for client := first; client < end; client++ {
			state.AddReport(Report{Request: Request{RunnerUp: 2}, Client: client, ServedLoss: 1, Losses: []float32{0.5}}, 0)
		}
	}
	newResult := func(savedLoss, bestFraction float64) *Result {
		return &Result{Verdict: Result_VERDICT_PASSED, Fraction: 1, LossChange: -savedLoss, BestFraction: bestFraction}
	}
	addVotes(0, gainClientCount/2)
	state.BoundGain(&Trial{Mass: 5}, newResult(0.2, 1)) // Half of the votes are on the former head.
	addVotes(gainClientCount/2, gainClientCount)
	require.True(t, state.TakeMeasurement(Population{}, 0, 10, 0) != nil, "%d reports gave no measurement", gainClientCount)
	require.True(t, state.BoundGain(&Trial{Mass: 10}, newResult(0.03, 1)) == nil, "a trial without later updates bounds the measurement")
	// A parabola with its minimum of -0.25 at 5 has the value -0.09 at 1.
	gain := state.BoundGain(&Trial{Mass: 11}, newResult(0.09, 5))
	require.True(t, gain.GetMeanGain() == -0.5 && math.Abs(gain.GetLag()-(0.1+0.03+0.25)) < 1e-9, "the gain is %v; expected -0.5 with the lag 0.38", gain)
	require.True(t, state.BoundGain(&Trial{Mass: 12}, newResult(0.1, 1)) == nil, "the measurement is bounded twice")
}
