package grouping

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestNoisyCentroidIsNotPenalized(t *testing.T) {
	pool := newTestPool([]float32{0, 0}, []float32{2, 2})
	signature := []float32{2, -0.5} // The squared distances are 4.25 and 6.25.
	if outcome := pool.Compete(signature); outcome != (Outcome{Group: 1, Winner: 1, Rival: 2, SquaredDistance: 4.25}) {
		t.Errorf("the outcome without noise is %+v", outcome)
	}
	pool.GetSeed(2).state.CentroidNoise = 4
	if outcome := pool.Compete(signature); outcome != (Outcome{Group: 2, Winner: 2, Rival: 1, SquaredDistance: 6.25}) {
		t.Errorf("the outcome with noise is %+v", outcome)
	}
}

func TestSpareWinsButDoesNotServe(t *testing.T) {
	pool := newTestPool([]float32{0}, []float32{5})
	pool.GetSeed(2).Spare = true
	if outcome := pool.Compete([]float32{4}); outcome != (Outcome{Group: 1, Winner: 2, Rival: 1, SquaredDistance: 1}) {
		t.Errorf("the outcome is %+v; expected group 1 and winner 2", outcome)
	}
}

func TestInitialSeedsCompeteByDirection(t *testing.T) {
	pool := NewPool(DefaultConfig(), NewInitialSeeds(DefaultConfig(), 64, 1))
	for _, seed := range pool.ListSeeds() {
		signature := slices.Clone(seed.Centroid)
		for index := range signature {
			signature[index] *= 1e9
		}
		if winner := pool.Compete(signature).Winner; winner != seed.ID {
			t.Errorf("seed %d won a signature in the direction of seed %d", winner, seed.ID)
		}
	}
}

// newTestSplit moves the signatures above threshold to a child at 4.
func newTestSplit(group *Seed, threshold float64) Intent {
	return Intent{
		Type: api.EventSplit, Group: group.ID, Revision: group.state.Revision, ChildShare: 0.25,
		ChildEstimate: &Estimate{Centroid: []float32{4}, Mass: 10, SquaredRadius: 1},
		Fits:          []*Fit{{Boundary: &Boundary{Neighbor: group.ID, Offset: threshold}, Discriminant: []float32{1}, ClientCount: 10}},
	}
}

func TestBoundaryOverrulesDistanceUntilMerge(t *testing.T) {
	pool := newTestPool([]float32{0})
	for _, threshold := range []float64{1.8, 2.2} {
		split, change, err := pool.ApplyIntent(newTestSplit(pool.GetSeed(1), threshold), 9, 0)
		if err != nil || change.Child != 9 {
			t.Fatalf("the split gave %+v and the error %v", change, err)
		}
		below, above := split.Compete([]float32{float32(threshold) - 0.01}), split.Compete([]float32{float32(threshold) + 0.01})
		if below.Group != 1 || above.Group != 9 || above.Winner != 9 {
			t.Errorf("the outcomes around %v are %+v and %+v; expected groups 1 and 9", threshold, below, above)
		}
		if group := split.Compete([]float32{4}).Group; group != 9 {
			t.Errorf("the child's centroid went to group %d", group)
		}
		merged, change, err := split.ApplyIntent(Intent{Type: api.EventMerge, Group: 1, Successor: 9}, 10, 0)
		if err != nil || merged.Compete([]float32{-1}).Group != 9 {
			t.Fatalf("the merge gave %+v and the error %v", change, err)
		}
		checkClose(t, "the fold weight", change.FoldWeight, 0.75)
		checkClose(t, "the merged centroid", merged.GetSeed(9).GetCentroid()[0], 2)
	}
}

func TestBoundaryCannotSendSignatureToDistantGroup(t *testing.T) {
	pool := newTestPool([]float32{0})
	pool, _, err := pool.ApplyIntent(newTestSplit(pool.GetSeed(1), -5), 2, 0)
	if err != nil || pool.Compete([]float32{1}).Group != 1 {
		t.Errorf("the split gave the error %v, or a signature near group 1 crossed the boundary", err)
	}
}

func TestRetirementDefaultsToNearestGroup(t *testing.T) {
	pool := newTestPool([]float32{0}, []float32{9}, []float32{2})
	pool.GetSeed(1).state.Support = 0
	next, change, err := pool.ApplyIntent(Intent{Type: api.EventRetire, Group: 1}, 4, 0)
	if err != nil || change.Successor != 3 || change.FoldWeight != minFoldWeight || next.GetSeed(3).Centroid[0] != 2 {
		t.Errorf("the retirement gave %+v and the error %v; expected successor 3 with its centroid unchanged", change, err)
	}
}

func TestInvalidIntentsAreDropped(t *testing.T) {
	pool := newTestPool([]float32{0}, []float32{5})
	pool.GetSeed(2).Spare = true
	staleSplit, infiniteSplit := newTestSplit(pool.GetSeed(1), 1), newTestSplit(pool.GetSeed(1), 1)
	staleSplit.Revision++
	infiniteSplit.ChildEstimate.Centroid[0] = float32(math.Inf(1))
	for name, intent := range map[string]Intent{
		"an unknown type":         {Type: "grow", Group: 1},
		"a dead group":            {Type: api.EventPin, Group: 7},
		"a spare":                 {Type: api.EventMerge, Group: 2, Successor: 1},
		"a spare successor":       {Type: api.EventMerge, Group: 1, Successor: 2},
		"a merge with itself":     {Type: api.EventMerge, Group: 1, Successor: 1},
		"the last group":          {Type: api.EventRetire, Group: 1},
		"a split without a child": {Type: api.EventSplit, Group: 1},
		"an old revision":         staleSplit,
		"an infinite centroid":    infiniteSplit,
	} {
		if _, _, err := pool.ApplyIntent(intent, 3, 0); err == nil {
			t.Errorf("an intent with %s was applied", name)
		}
	}
	pool.config.MaxGroups = 1
	if _, _, err := pool.ApplyIntent(newTestSplit(pool.GetSeed(1), 1), 3, 0); err == nil {
		t.Error("a split beyond max_groups was applied")
	}
}

func TestMapPreservesPlanarDistances(t *testing.T) {
	positions := newTestPool([]float32{0, 7, 0}, []float32{3, 7, 0}, []float32{0, 7, 4}).ComputeMapPositions()
	for pair, expected := range map[[2]uint64]float64{{1, 2}: 3, {1, 3}: 4, {2, 3}: 5} {
		from, to := positions[pair[0]], positions[pair[1]]
		// The grid has a step of 4 / gridStepCount.
		if actual := math.Hypot(from[0]-to[0], from[1]-to[1]); math.Abs(actual-expected) > math.Sqrt2*4/gridStepCount {
			t.Errorf("the groups %v have the distance %v on the map, expected %v", pair, actual, expected)
		}
	}
}

func BenchmarkCompete200Groups(b *testing.B) {
	config := DefaultConfig()
	config.InitialSeeds = 200
	pool := NewPool(config, NewInitialSeeds(config, 4096, 1))
	signature := make([]float32, 4096)
	for index := range signature {
		signature[index] = rand.Float32()
	}
	for b.Loop() {
		pool.Compete(signature)
	}
}

func TestBoundaryOfNearestNeighborDecidesAmongMany(t *testing.T) {
	centroids := [][]float32{{0}}
	for index := range 3 * maxEvaluatedBoundaries {
		centroids = append(centroids, []float32{float32(200 - index)})
	}
	pool := newTestPool(append(centroids, []float32{4})...)
	for _, seed := range pool.ListGroups()[1:] {
		// Each boundary is nearer to group 1 than the midpoint is.
		fit := &Fit{Boundary: &Boundary{Neighbor: 1, Offset: 0.45 * float64(seed.GetCentroid()[0])}, Discriminant: []float32{1}}
		var err error
		if pool, _, err = pool.ApplyIntent(Intent{Type: IntentRefit, Group: seed.ID, Fits: []*Fit{fit}}, 0, 0); err != nil {
			t.Fatal(err)
		}
	}
	if actual, expected := pool.Compete([]float32{1.9}).Group, uint64(len(centroids)+1); actual != expected {
		t.Errorf("group %d serves the signature; expected %d", actual, expected)
	}
}
