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

// The migrated clients of a dialect with 100 former ones resemble the region's, or are absent. The others may still migrate.
func TestInheritedGroupOutlastsExpiredTransitionUntilTransitionShare(t *testing.T) {
	const regionID, dialectID, now = 1, 2, 100 * 24 * 3600
	for _, activeCount := range []int{0, 60} {
		for migratedCount, isKept := range map[uint64]bool{74: true, 75: false} {
			g, r, pool := newGenerator(), New(1), newSingleGroupPool(testSignatureSize)
			samples, region := g.drawSamples(300, nil), pool.GetSeed(regionID)
			for index := range activeCount {
				samples[index].Group, samples[index].Winner = dialectID, dialectID
			}
			r.Observe(samples, now)
			dialect := grouping.NewInheritedSeed(region, 100, pool.GetConfig(), testSignatureSize, 0)
			dialect.ID, region.GetState().Support, region.GetState().ActiveAt = dialectID, 240, now
			state := dialect.GetState()
			state.Support, state.Transition = float64(activeCount), &grouping.Transition{FormerClientCount: 100, MigratedClientCount: migratedCount, Expired: true}
			if activeCount > 0 {
				state.ActiveAt, state.ConfirmedClients = now, 1
				dialect.Centroid, region.Centroid = estimateMembers(r.getSample(dialectID).members).Centroid, estimateMembers(r.getSample(regionID).members).Centroid
			}
			pool = applyReview(t, r, grouping.NewPool(pool.GetConfig(), []*grouping.Seed{region, dialect}), now)
			require.True(t, (pool.GetSeed(dialectID) != nil) == isKept, "with %d migrated and %d active clients, expected that the group is kept: %t", migratedCount, activeCount, isKept)
		}
	}
}
