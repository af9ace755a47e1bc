package grouping

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// applySignatures runs one epoch in which distinct clients send signatures.
func applySignatures(pool *Pool, signatures ...[]float32) *Pool {
	updates := newFreshUpdates(pool, len(signatures))
	for index, signature := range signatures {
		updates[index].Outcome = pool.Compete(signature)
	}
	pool, _ = advancePool(pool, updates, signatures, 0)
	return pool
}

func expectCentroidNear(t *testing.T, seed *Seed, expected ...float32) {
	t.Helper()
	if !(tensor.SquaredDistance(seed.GetCentroid(), expected) < 0.1) {
		t.Errorf("the centroid of seed %d is %v; expected about %v", seed.ID, seed.GetCentroid(), expected)
	}
}

func TestOutlierDoesNotDisplaceCompositeCentroid(t *testing.T) {
	for _, factor := range []float32{100, 65536, 1e12} {
		pool := newTestPool([]float32{1, 1})
		pool.GetSeed(1).state.Composite = true
		expectCentroidNear(t, applySignatures(pool, []float32{factor, 0}).GetSeed(1), 1, 1)
	}
}

func TestSeedOfOneOutlierAffectsNoOtherSeed(t *testing.T) {
	unused := newRandomSeed(2, 2, 1, 0)
	pool, outlier := newTestPool([]float32{3, 0}).replaceSeeds(0, unused), []float32{-1000, 65536}
	pool = applySignatures(pool, outlier)
	expectCentroidNear(t, pool.GetSeed(2), outlier...)
	if group := pool.Compete([]float32{3, 0.5}).Group; group != 1 {
		t.Errorf("a client of group 1 goes to group %d", group)
	}
	if nearest := pool.FindNearestGroup([]float32{3, 0.5}, func(*Seed) bool { return true }); nearest.ID != 1 {
		t.Errorf("the nearest group is %d; expected 1", nearest.ID)
	}
	expectCentroidNear(t, applySignatures(pool, outlier).GetSeed(1), 3, 0)
}

func TestEpochRepairsStoredCentroidNoise(t *testing.T) {
	pool := newTestPool([]float32{3, 0}, []float32{3, 1})
	pool.GetSeed(2).state.CentroidNoise = 1e4
	if group := applySignatures(pool).Compete([]float32{3, 0}).Group; group != 1 {
		t.Errorf("the centroid of group 1 goes to group %d", group)
	}
}

func TestDiscardedSignaturesDoNotShrinkCentroid(t *testing.T) {
	for _, pool := range []*Pool{newTestPool([]float32{3, 4}), NewPool(DefaultConfig(), []*Seed{newRandomSeed(1, 2, 1, 0)})} {
		pool, _ = advancePool(pool, newFreshUpdates(pool, 100), [][]float32{{3, 4}}, 0)
		expectCentroidNear(t, pool.GetSeed(1), 3, 4)
	}
}

func TestRepeatedOutlierOfOneClientDoesNotDisplaceCentroid(t *testing.T) {
	for epochCount, updateCount := range map[int]int{1: 300, 300: 5} {
		pool, signatures := newTestPool([]float32{1, 1}), slices.Repeat([][]float32{{65536, 0}}, updateCount)
		pool.GetSeed(1).state.SquaredRadius = &RunningMedian{Value: 1, Count: 12}
		for epoch := range epochCount {
			updates := newFreshUpdates(pool, updateCount)
			for index := range updates {
				updates[index].Client, updates[index].Outcome = ClientKey{1}, pool.Compete(signatures[index])
				updates[index].Balance = ComputeBalance(1, 40, epoch+index == 0)
			}
			pool, _ = advancePool(pool, updates, signatures, 0)
		}
		expectCentroidNear(t, pool.GetSeed(1), 1, 1)
	}
}
