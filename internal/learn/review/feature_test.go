package review

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestSmallGroupAmongFeaturesNeedsALeadOrAMeasuredGain(t *testing.T) {
	// The group has a tenth of the clients, a squared shift of about 0.08, and so a predicted gain of about 0.16.
	similar, fainter := medianFeature{0.07, 0.1, 0.14}, medianFeature{0.03, 0.1, 0.06}
	newMeasurement := func(gain float64) *grouping.NeighborComparison {
		return newCurrentMeasurement(gain, 0.005, 1e5, resultMass)
	}
	for name, test := range map[string]struct {
		feature     medianFeature
		measurement *grouping.NeighborComparison
		expected    api.EventType
	}{
		"no features":                     {medianFeature{}, newMeasurement(0), grouping.IntentRefit},
		"similar features":                {similar, nil, api.EventMerge},
		"similar features, measured gain": {similar, newMeasurement(0.1), grouping.IntentRefit},
		"smaller features":                {medianFeature{0.07, 0.02, 0.14}, nil, grouping.IntentRefit},
		"fainter features":                {fainter, nil, grouping.IntentRefit},
		"fainter features, no gain":       {fainter, newMeasurement(0), api.EventMerge},
		"features below the cost":         {medianFeature{0.03, 0.1, 0}, newMeasurement(0), grouping.IntentRefit},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			r := newTestRound(t, g.drawSamples(270, nil), g.drawCommunity(30, 0.08))
			group := r.pool.GetSeed(2)
			r.getSample(1).feature, group.GetState().NeighborComparison = test.feature, test.measurement
			r.testGroup(group)
			requireIntents(t, r, test.expected)
		})
	}
}
