package aggregator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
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

// The model is longer than a sketch, and the dominant client keeps sending.
func TestParallelDeltasDelayAReleaseUntilTheirShareIsWithinTheLimit(t *testing.T) {
	for _, test := range []struct {
		clientCount, parallelCount int
		isMerged                   bool
	}{{5, 0, false}, {5, 1, false}, {9, 1, false}, {9, 1, true}, {5, 2, false}, {5, 5, true}} {
		g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), make([]Sums, test.clientCount)
		for client := range contributions {
			contributions[client] = Sums{}
		}
		if g.addRandomRounds(random, contributions, 12, test.parallelCount); test.isMerged {
			folded := g
			g = newTestGroup(5)
			g.FoldBuffer(g.state, g.vectors, folded.state, folded.vectors, 0.5)
			for _, contribution := range contributions {
				tensor.Scale(0.5, contribution[DeltaSum])
			}
		}
		for epoch := 0; !g.isReleasable(); epoch++ {
			require.True(t, epoch < 60, "%+v: the buffer is not releasable after %d epochs", test, epoch)
			g.addRandomRounds(random, contributions, 1, test.parallelCount)
		}
		first, sum := contributions[0][DeltaSum], g.vectors[DeltaSum]
		share := tensor.Dot(first, first) / tensor.Dot(sum, sum)
		require.True(t, share <= 0.41, "%+v: one client has %.3f of the sum's squared norm, expected at most 0.4", test, share)
	}
}

func TestParallelDeltasAfterSketchLossDoNotDominateRelease(t *testing.T) {
	g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), []Sums{{}, {}, {}, {}, {}, {}, {}, {}, {}}
	g.addRandomRounds(random, contributions[:4], 1, 1)
	// A contributor's erasure and a restore both remove this vector.
	delete(g.vectors, SlotSketches)
	g.addRandomRounds(random, contributions, 11, 1)
	for epoch := 0; !g.isReleasable(); epoch++ {
		require.True(t, epoch < 60, "the buffer is not releasable after %d epochs", epoch)
		g.addRandomRounds(random, contributions, 1, 1)
	}
	first, sum := contributions[0][DeltaSum], g.vectors[DeltaSum]
	share := tensor.Dot(first, first) / tensor.Dot(sum, sum)
	require.True(xfail.Mark(t), share <= 0.41, "one client has %.3f of the sum's squared norm, expected at most 0.4", share)
}
