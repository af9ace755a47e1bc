package aggregator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

type denseDelta []float32

func (d denseDelta) VisitValues(visit func(int, []float32)) { visit(0, d) }

// addRandomRounds adds roundCount deltas of norm 1 for each of contributions, to the buffer and to that client's exact sum.
// The deltas of the first parallelCount clients are parallel, and all others nearly orthogonal.
func (g *testGroup) addRandomRounds(random *rand.Rand, contributions []Sums, roundCount, parallelCount int) {
	updates := slices.Repeat(newUpdates(0, len(contributions), 1), roundCount)
	batch, sums := g.PlanBatch(g.state, testFreshDivisor, updates), Sums{}
	for index, update := range updates {
		source := random
		if int(update.Client) < parallelCount {
			source = rand.New(rand.NewPCG(update.Client, 0))
		}
		delta := denseDelta(tensor.DrawNormal(source, g.Geometry.Length, 1/math.Sqrt(float64(g.Geometry.Length))))
		batch.AddDelta(sums, index, delta)
		batch.AddDelta(contributions[update.Client], index, delta)
	}
	g.state = batch.Commit(g.vectors, sums)
}

func newContributions(clientCount int) (contributions []Sums) {
	for range clientCount {
		contributions = append(contributions, Sums{})
	}
	return contributions
}

// mergeIntoEmptyGroup returns the successor, and scales contributions by the weight of g in it.
func (g *testGroup) mergeIntoEmptyGroup(contributions []Sums) *testGroup {
	successor := newTestGroup(g.MinReleaseClients)
	successor.FoldBuffer(successor.state, successor.vectors, g.state, g.vectors, 0.5)
	for _, contribution := range contributions {
		tensor.Scale(0.5, contribution[DeltaSum])
	}
	return successor
}

// requireBoundedRelease adds rounds until the buffer is releasable, and checks the share of the first client.
func (g *testGroup) requireBoundedRelease(t *testing.T, random *rand.Rand, contributions []Sums, parallelCount, maxEpochCount int) {
	t.Helper()
	for epoch := 0; !g.isReleasable(); epoch++ {
		require.True(t, epoch < maxEpochCount, "the buffer is not releasable after %d epochs", epoch)
		g.addRandomRounds(random, contributions, 1, parallelCount)
	}
	first, sum := contributions[0][DeltaSum], g.vectors[DeltaSum]
	share := tensor.Dot(first, first) / tensor.Dot(sum, sum)
	require.True(t, share <= 0.41, "one client has %.3f of the sum's squared norm, expected at most 0.4", share)
}

// The model is longer than a sketch, and the dominant client keeps sending.
func TestParallelDeltasDelayAReleaseUntilTheirShareIsWithinTheLimit(t *testing.T) {
	for _, test := range []struct {
		clientCount, parallelCount int
		isMerged                   bool
	}{{5, 0, false}, {5, 1, false}, {9, 1, false}, {9, 1, true}, {5, 2, false}, {5, 5, true}} {
		g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), newContributions(test.clientCount)
		if g.addRandomRounds(random, contributions, 12, test.parallelCount); test.isMerged {
			g = g.mergeIntoEmptyGroup(contributions)
		}
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) { g.requireBoundedRelease(t, random, contributions, test.parallelCount, 60) })
	}
}

func TestParallelDeltasAfterSketchLossDoNotDominateRelease(t *testing.T) {
	// A loss of the sketches separates the elements of roundCounts.
	for _, roundCounts := range [][]int{{1, 11}, {6, 6}, {11, 1}, {4, 4, 4}, {3, 3, 3, 3}} {
		for _, test := range []struct {
			clientCount, parallelCount int
			isMerged                   bool
		}{{5, 0, false}, {7, 0, false}, {9, 0, false}, {9, 1, false}, {9, 1, true}, {9, 9, false}} {
			t.Run(fmt.Sprintf("%v %+v", roundCounts, test), func(t *testing.T) {
				g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), newContributions(test.clientCount)
				for _, roundCount := range roundCounts {
					// A contributor's erasure and a restore both remove this vector.
					if delete(g.vectors, SlotSketches); test.isMerged {
						g = g.mergeIntoEmptyGroup(contributions)
					}
					g.addRandomRounds(random, contributions, roundCount, test.parallelCount)
				}
				lossCount := len(roundCounts) - 1
				g.requireBoundedRelease(t, random, contributions, test.parallelCount, 60*lossCount*lossCount)
			})
		}
	}
}
