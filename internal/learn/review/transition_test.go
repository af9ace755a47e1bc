package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func applyReview(t *testing.T, r *Reviewer, pool *grouping.Pool, now float64) *grouping.Pool {
	for _, intent := range r.Review(pool, now) {
		var err error
		pool, _, err = pool.ApplyIntent(intent, uint64(len(pool.ListSeeds())+1), now)
		require.NoError(t, err)
	}
	return pool
}

// Of a dialect's 40 former clients, fewer than transition_share ever migrate. The region serves its 30 new clients at first.
func TestDepartedClientsDoNotKeepNewClientsOutOfTheirDialectsGroup(t *testing.T) {
	const regionID, dialectID, childID = 1, 2, 3
	for _, test := range []struct {
		migratedCount int
		isFaulty      bool
		expected      uint64
	}{{24, false, dialectID}, {8, false, dialectID}, {3, false, dialectID}, {10, true, childID}} {
		migratedCount, expected := test.migratedCount, test.expected
		g, r, pool := newGenerator(), New(1), newSingleGroupPool(testSignatureSize)
		samples := g.drawCommunity(migratedCount+30, 0.5)
		for index := range migratedCount {
			samples[index].Group, samples[index].Winner = dialectID, dialectID
			if test.isFaulty {
				samples[index].Signature = g.drawVector(4)
			}
		}
		r.Observe(slices.Concat(samples, g.drawSamples(150, nil)), 0)
		dialect := grouping.NewInheritedSeed(pool.GetSeed(regionID), 40, pool.GetConfig(), testSignatureSize, 0)
		estimate, state := estimateMembers(r.getSample(dialectID).members), dialect.GetState()
		dialect.ID, dialect.Centroid = dialectID, estimate.Centroid
		state.CentroidMass, state.CentroidNoise, state.Transition.MigratedClientCount = estimate.Mass, estimate.Noise, uint64(migratedCount)
		state.Support, pool.GetSeed(regionID).GetState().Support = float64(migratedCount), 180
		if test.isFaulty {
			state.CentroidNoise *= 2 // The running estimate is too high for few clients, which makes the group seem near.
		}
		pool = applyReview(t, r, grouping.NewPool(pool.GetConfig(), []*grouping.Seed{pool.GetSeed(regionID), dialect}), 0)
		counts := map[uint64]int{}
		for _, sample := range samples[migratedCount:] {
			counts[pool.AssignClient(sample.Signature, 0).Group]++
		}
		if counts[expected] != 30 {
			t.Errorf("with %d migrated clients the new clients by group are %v, expected all in group %d", migratedCount, counts, expected)
		}
	}
}
