package grouping

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// ranking scores the seeds of a pool against one signature. A score is the squared distance, minus
// the centroid's estimation noise, minus the signature's squared norm, which all seeds share.
//
// Hundreds of float32 centroids do not fit the CPU cache, and only the nearest few matter. So each
// score starts as a lower bound from the quantized centroids, and becomes exact when it is the
// lowest. The results are those of scoring every seed exactly.
type ranking struct {
	pool      *Pool
	signature []float32
	scores    []float64
	isExact   []bool
	// squaredNorm is that of signature.
	squaredNorm float64
}

func (p *Pool) quantizeCentroids() *tensor.QuantizedMatrix {
	centroids := make([][]float32, len(p.seeds))
	for index, seed := range p.seeds {
		centroids[index] = seed.GetCentroid()
	}
	return tensor.NewQuantizedMatrix(centroids)
}

func (p *Pool) newRanking(signature []float32) ranking {
	scores := p.getQuantizedCentroids().AppendUpperBounds(make([]float64, 0, len(p.seeds)), signature)
	r := ranking{p, signature, scores, make([]bool, len(scores)), computeSquaredNorm(signature)}
	for index, productBound := range scores {
		scores[index] = p.computeScore(index, productBound, r.squaredNorm)
	}
	return r
}

func (p *Pool) computeScore(index int, product, squaredNorm float64) float64 {
	return p.squaredNorms[index] - 2*clampStatistic(product, -maxStatistic) - p.seeds[index].state.getNoiseCorrection(squaredNorm)
}

// findNearest returns the first index with the lowest score among the eligible ones, or -1.
func (r ranking) findNearest(isEligible func(index int) bool) int {
	for {
		nearest := -1
		for index, score := range r.scores {
			if (nearest < 0 || score < r.scores[nearest]) && isEligible(index) {
				nearest = index
			}
		}
		if nearest < 0 || r.isExact[nearest] {
			return nearest
		}
		r.scoreExactly(nearest)
	}
}

func (r ranking) scoreExactly(index int) {
	product := tensor.Dot(r.signature, r.pool.seeds[index].GetCentroid())
	r.scores[index], r.isExact[index] = r.pool.computeScore(index, float64(product), r.squaredNorm), true
}

// listNearestBoundaries returns the boundaries between the seed at index and the adjacent groups with the lowest scores.
func (r ranking) listNearestBoundaries(index int) []boundarySides {
	boundaries := r.pool.boundaries[index]
	if len(boundaries) <= maxEvaluatedBoundaries {
		return boundaries
	}
	getScore := func(sides boundarySides) float64 { return r.scores[sides.owner+sides.neighbor-index] }
	nearest := make([]boundarySides, 0, maxEvaluatedBoundaries+1)
	for _, sides := range boundaries {
		position := len(nearest)
		for position > 0 && getScore(sides) < getScore(nearest[position-1]) {
			position--
		}
		if position < maxEvaluatedBoundaries {
			nearest = slices.Insert(nearest, position, sides)[:min(len(nearest)+1, maxEvaluatedBoundaries)]
		}
	}
	return nearest
}

// isWithin reports whether the score at index is at most limit.
func (r ranking) isWithin(index int, limit float64) bool {
	if r.scores[index] <= limit && !r.isExact[index] {
		r.scoreExactly(index)
	}
	return r.scores[index] <= limit
}
