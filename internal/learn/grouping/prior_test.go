package grouping

import (
	"slices"
	"testing"
)

func newReleasedPool(centroids ...[]float32) *Pool {
	pool := newTestPool(centroids...)
	for _, seed := range pool.seeds {
		seed.state.Optimizer.ReleasedMass = 1
	}
	return pool
}

func TestRelativeIsACloseGroupThatHasReleased(t *testing.T) {
	// The trunk's centroid is the origin, and each group has 3 clients.
	pool := newReleasedPool([]float32{4, 0}, []float32{8, 0}, []float32{-12.1, -9}, []float32{0.1, 9})
	if relatives := pool.NewHierarchy(12).FitPrior(pool.GetSeed(1), 0).Relatives; len(relatives) == 0 || relatives[0].Group != 2 {
		t.Fatalf("the relatives are %v; expected group 2 first", relatives)
	} else {
		checkClose(t, "the coefficient of a relative of 3 clients at twice the offset", relatives[0].Coefficient, 0.25)
	}
	pool.GetSeed(2).state.Optimizer.ReleasedMass = 0
	if relatives := pool.NewHierarchy(12).FitPrior(pool.GetSeed(1), 0).Relatives; len(relatives) > 0 {
		t.Errorf("the relatives are %v; expected neither an unreleased nor a nearly orthogonal group", relatives)
	}
}

func TestPriorPrecisionFollowsClosenessAndClientCount(t *testing.T) {
	// Each group has 9 clients and the radius 1.
	for _, test := range []struct{ offset, releasedMass, expected float64 }{{2, 0, 0.4}, {0.01, 0, 2}, {2, 39, 0.1}} {
		pool := newReleasedPool([]float32{float32(test.offset)}, []float32{float32(-test.offset)})
		checkClose(t, "the precision", pool.NewHierarchy(18).FitPrior(pool.GetSeed(1), test.releasedMass).Precision, test.expected)
	}
}

func TestTrunkIsContinuousWhenRanksChange(t *testing.T) {
	pool := newTestPool(slices.Repeat([][]float32{{0}}, 17)...)
	for _, seed := range pool.seeds[:15] {
		seed.state.Support *= 2
	}
	// Groups 16 and 17 are tied for the last rank, so neither may have a share.
	checkClose(t, "the coefficient of a large group", pool.NewHierarchy(100).Trunk[0].Coefficient, 1.0/15)
}
