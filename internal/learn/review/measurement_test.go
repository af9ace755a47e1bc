package review

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newCurrentMeasurement returns a measurement against group 1 of a group that was created at time 0, which earlier ones without any lag confirm.
func newCurrentMeasurement(gain, standardError, startedAt, releasedMass float64) *grouping.NeighborComparison {
	measurement := &grouping.NeighborComparison{Neighbor: 1, MeanGain: gain, StandardError: standardError, StartedAt: startedAt}
	for range grouping.BoundedGainCount {
		measurement.AddBoundedGain(&grouping.BoundedGain{MeanGain: gain, StandardError: standardError, GroupAge: startedAt, ReleasedMass: releasedMass})
	}
	return measurement
}

func TestLaggingMeasurementIsNoEvidenceAgainstAGroup(t *testing.T) {
	current, lagging := &grouping.BoundedGain{StandardError: 0.001}, &grouping.BoundedGain{MeanGain: -0.3, StandardError: 0.001, Lag: 0.2}
	gaining := &grouping.BoundedGain{MeanGain: 0.1, StandardError: 0.001}
	for name, test := range map[string]struct {
		gains      []*grouping.BoundedGain
		hasResults bool
		expected   api.EventType
	}{
		"no trial yet":                {nil, false, grouping.IntentRefit},
		"one current measurement":     {[]*grouping.BoundedGain{lagging, current}, false, grouping.IntentRefit},
		"lag after a current one":     {[]*grouping.BoundedGain{current, lagging}, false, grouping.IntentRefit},
		"an earlier gain":             {[]*grouping.BoundedGain{gaining, current}, false, grouping.IntentRefit},
		"two current measurements":    {[]*grouping.BoundedGain{current, current}, false, api.EventMerge},
		"refuted, no trial yet":       {nil, true, grouping.IntentRefit},
		"refuted, lagging":            {[]*grouping.BoundedGain{lagging}, true, grouping.IntentRefit},
		"refuted, current":            {[]*grouping.BoundedGain{current}, true, api.EventMerge},
		"refuted, lag after the gain": {[]*grouping.BoundedGain{gaining}, true, grouping.IntentRefit},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(30, 0.3))
			r.testGroup(r.pool.GetSeed(2))
			lossGain := r.getSample(2).mergeOption.PredictedLossGain
			if r = r.applyIntents(t); test.hasResults {
				r.pool.GetSeed(1).GetState().SplitResults = makeResults(6, lossGain, 0, 0.01)
			}
			state := r.pool.GetSeed(2).GetState()
			state.CentroidMass = r.config.CentroidMemory
			state.NeighborComparison = &grouping.NeighborComparison{
				Neighbor: 1, MeanGain: -0.3, StandardError: 0.001, StartedAt: r.config.SupportHalfLifeSeconds, BoundedGains: test.gains,
			}
			r.testGroup(r.pool.GetSeed(2))
			requireIntents(t, r, test.expected)
		})
	}
}

func TestStoredResultsOfLaggingGroupsRefuteNothing(t *testing.T) {
	pool := newSingleGroupPool(testSignatureSize)
	pool.GetSeed(1).GetState().SplitResults = makeResults(6, 0.12, -0.2, 0.01)
	require.True(t, !New(1).newRound(pool, 0).isRefutedByResults(pool.GetSeed(1), 0.12, 30), "the prediction is refuted")
}
