package review

import (
	"slices"
	"testing"
)

func TestGroupWithProtectedClientsOutlastsItsCohortMembers(t *testing.T) {
	for meanMass, expectedCount := range map[float64]int{90: 2, 3: 1} {
		g, r := newGenerator(), New(1)
		region := g.drawSamples(100, nil)
		r.Observe(slices.Concat(g.drawCommunity(30, 0.5), region), 0)
		pool := applyReview(t, r, newSingleGroupPool(testSignatureSize), 0)
		pool.GetSeed(2).GetState().Aggregator.MeanMass = meanMass
		for day := range 30 {
			now := float64(day * 24 * 3600)
			r.Observe(region, now)
			pool = applyReview(t, r, pool, now)
		}
		if count := len(pool.ListGroups()); count != expectedCount {
			t.Errorf("with the noisy mass %v there are %d groups, expected %d", meanMass, count, expectedCount)
		}
	}
}
