package grouping

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

func drawVectorNear(random *rand.Rand, center []float32, deviation float64) []float32 {
	vector := slices.Clone(center)
	for i := range vector {
		vector[i] += float32(random.NormFloat64() * deviation)
	}
	return vector
}

func newPoolNear(random *rand.Rand, center []float32, deviation float64, seedCount int) *Pool {
	seeds := make([]*Seed, seedCount)
	for index := range seeds {
		state := &SeedState{CentroidNoise: random.Float64() * deviation * deviation}
		seeds[index] = &Seed{ID: uint64(index + 1), Spare: index%5 == 4, Centroid: drawVectorNear(random, center, deviation), state: state}
	}
	return NewPool(DefaultConfig(), seeds)
}

// At the smaller deviations the centroids differ by less than the quantization step, or not at all.
func TestRankingEqualsExactScoring(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{1, 7, 100, 1024} {
		for _, deviation := range []float64{10, 0.1, 1e-3, 0} {
			center := drawVectorNear(random, make([]float32, size), 1)
			pool := newPoolNear(random, center, deviation, 40)
			for range 50 {
				signature := drawVectorNear(random, center, 1)
				exact := make([]float64, len(pool.seeds))
				for index, seed := range pool.seeds {
					exact[index] = pool.computeScore(index, float64(tensor.Dot(signature, seed.Centroid)), computeSquaredNorm(signature))
				}
				r, isTaken := pool.newRanking(signature), make([]bool, len(exact))
				for rank := range 3 {
					actual := r.findNearest(func(index int) bool { return !isTaken[index] })
					if expected := slices.Index(exact, slices.Min(exact)); actual != expected {
						t.Fatalf("size %d, deviation %v: rank %d is seed %d, expected %d", size, deviation, rank, actual, expected)
					}
					isTaken[actual], exact[actual] = true, maxStatistic
				}
			}
		}
	}
}

// Rotating through pools keeps the centroids out of the cache, as the traffic of a node does.
func BenchmarkCompeteByPoolCount(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, poolCount := range []int{1, 64} {
		var pools []*Pool
		var signatures [][]float32
		for index := range poolCount {
			pools = append(pools, newPoolNear(random, make([]float32, 4096), 1, 208))
			signatures = append(signatures, drawVectorNear(random, pools[index].seeds[0].Centroid, 1))
			pools[index].Compete(signatures[index])
		}
		b.Run(fmt.Sprint(poolCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				pools[index%poolCount].Compete(signatures[index%poolCount])
			}
		})
	}
}
