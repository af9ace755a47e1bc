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

func (g *testGroup) addRoundsUntilReleasable(t *testing.T, random *rand.Rand, contributions []Sums, parallelCount, maxEpochCount int) {
	t.Helper()
	for epoch := 0; !g.isReleasable(); epoch++ {
		require.True(t, epoch < maxEpochCount, "the buffer is not releasable after %d epochs", epoch)
		g.addRandomRounds(random, contributions, 1, parallelCount)
	}
}

func (g *testGroup) requireBoundedShare(t require.TestingT, contribution Sums) {
	t.Helper()
	clientSum, sum := contribution[DeltaSum], g.vectors[DeltaSum]
	share := tensor.Dot(clientSum, clientSum) / tensor.Dot(sum, sum)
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
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			g.addRoundsUntilReleasable(t, random, contributions, test.parallelCount, 60)
			g.requireBoundedShare(t, contributions[0])
		})
	}
}

// addRoundsWithSketchLosses removes SlotSketches before each element of roundCounts. The restore of a backup of format 4 does that once. It returns g, or its successor if isMerged.
func (g *testGroup) addRoundsWithSketchLosses(random *rand.Rand, contributions []Sums, roundCounts []int, parallelCount int, isMerged bool) *testGroup {
	for _, roundCount := range roundCounts {
		if delete(g.vectors, SlotSketches); isMerged {
			g = g.mergeIntoEmptyGroup(contributions)
		}
		g.addRandomRounds(random, contributions, roundCount, parallelCount)
	}
	return g
}

func TestParallelDeltasAfterSketchLossDoNotDominateRelease(t *testing.T) {
	t.Run("clients join after the loss", func(t *testing.T) {
		g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), newContributions(9)
		g.addRandomRounds(random, contributions[:4], 1, 1)
		g.addRoundsWithSketchLosses(random, contributions, []int{11}, 1, false)
		g.addRoundsUntilReleasable(t, random, contributions, 1, 60)
		g.requireBoundedShare(t, contributions[0])
	})
	for _, roundCounts := range [][]int{{1, 11}, {6, 6}, {11, 1}, {4, 4, 4}, {3, 3, 3, 3}} {
		for _, test := range []struct {
			clientCount, parallelCount int
			isMerged                   bool
		}{{5, 0, false}, {7, 0, false}, {9, 0, false}, {9, 1, false}, {9, 1, true}, {9, 9, false}} {
			t.Run(fmt.Sprintf("%v %+v", roundCounts, test), func(t *testing.T) {
				random, contributions := rand.New(rand.NewPCG(1, 1)), newContributions(test.clientCount)
				g := newTestGroup(5).addRoundsWithSketchLosses(random, contributions, roundCounts, test.parallelCount, test.isMerged)
				hasDominantClient, maxEpochCount := test.parallelCount == 1, 0
				if hasDominantClient {
					maxEpochCount = 60
				}
				g.addRoundsUntilReleasable(t, random, contributions, test.parallelCount, maxEpochCount)
				if lossCount := len(roundCounts) - 1; lossCount == 1 || !hasDominantClient {
					g.requireBoundedShare(t, contributions[0])
				}
			})
		}
	}
}

func TestRepeatedSketchLossesDoNotStallRelease(t *testing.T) {
	for _, test := range []struct{ earlyClientCount, clientCount int }{{3, 5}, {7, 7}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), newContributions(test.clientCount)
			g.addRoundsWithSketchLosses(random, contributions[:test.earlyClientCount], slices.Repeat([]int{8}, 6), 0, false)
			for epoch := 0; !g.isReleasable(); epoch++ {
				require.True(t, epoch < 3, "the buffer is not releasable after %d epochs", epoch)
				if epoch%8 == 0 {
					delete(g.vectors, SlotSketches)
				}
				g.addRandomRounds(random, contributions, 1, 0)
			}
		})
	}
}

// Each erased client returns. Client 0 has the parallel deltas.
func TestParallelDeltasAfterRepeatedErasuresDoNotDominateRelease(t *testing.T) {
	for _, erasedClients := range [][]uint64{{1, 2, 3}, {1, 1, 1}, {0, 0, 0}, {0, 1, 0}} {
		t.Run(fmt.Sprint(erasedClients), func(t *testing.T) {
			g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), newContributions(9)
			g.addRandomRounds(random, contributions, 3, 1)
			for _, client := range erasedClients {
				if g.vectors[SlotSketches] != nil {
					require.True(t, g.state.Buffer.HasSlot(client), "client %d has no slot", client)
					g.vectors[SlotSketches] = g.state.Buffer.EraseSketches(g.Geometry.Length)
				}
				g.addRandomRounds(random, contributions, 3, 1)
			}
			g.addRoundsUntilReleasable(t, random, contributions, 1, 60)
			g.requireBoundedShare(t, contributions[0])
		})
	}
}

// Any client can be the one with parallel deltas, so that case waits until the bounds of all clients are within the limit.
func TestParallelDeltasOfLegacyBufferDoNotDominateRelease(t *testing.T) {
	for _, test := range []struct{ clientCount, roundCount, parallelCount, maxEpochCount int }{
		{9, 12, 1, 120}, {5, 12, 1, 60}, {9, 12, 2, 60}, {9, 12, 9, 0}, {5, 12, 0, 0}, {5, 100, 0, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			g, random, contributions := newTestGroup(5), rand.New(rand.NewPCG(1, 1)), newContributions(test.clientCount)
			g.addRandomRounds(random, contributions, test.roundCount, test.parallelCount)
			// A buffer of release 0.3.0 has neither sketches nor measured norms.
			delete(g.vectors, SlotSketches)
			g.state.Buffer.SketchedUpdateCount = 0
			for _, slot := range g.state.Buffer.Slots {
				slot.OverstatedSquaredNorm = 0
			}
			g.addRandomRounds(random, contributions, 1, test.parallelCount)
			g.addRoundsUntilReleasable(t, random, contributions, test.parallelCount, test.maxEpochCount)
			g.requireBoundedShare(t, contributions[0])
		})
	}
}
