package grouping

import (
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// maxBoundaryCrossings bounds the walk from the nearest group, since boundaries can form a cycle.
	maxBoundaryCrossings = 3
	// maxEvaluatedBoundaries bounds the work of one crossing. Every group has a boundary against the largest one.
	maxEvaluatedBoundaries = 32
)

// maxBoundaryExcess bounds how much farther than the nearest group a boundary may send a signature,
// as a share of its squared distance. A boundary is arbitrary for clients unlike both of its sides.
const maxBoundaryExcess = 1.0

// Outcome is the result of one signature's competition.
type Outcome struct {
	// Group serves the client and receives the delta. It is never a spare.
	Group uint64
	// Winner is Group, or a spare that is nearer than every group. Rival is the nearest other
	// seed, or 0 if there is none or the signature is an outlier for it.
	Winner, Rival uint64
	// SquaredDistance is from the signature to the winner's centroid.
	SquaredDistance float32
}

// Compete finds the nearest group, then lets the boundaries of that group overrule the distance.
//
// Seeds are ranked by squared distance minus the centroid's own estimation noise. Without that
// correction a well-averaged seed would capture the clients of every young one. Distance alone is
// too coarse between a dialect and a community many times its size, which is what boundaries are for.
func (p *Pool) Compete(signature []float32) Outcome {
	ranking := p.newRanking(signature)
	nearestSeed := ranking.findNearest(func(int) bool { return true })
	nearestGroup := ranking.findNearest(func(index int) bool { return !p.seeds[index].Spare })
	squaredDistance := p.measureSquaredDistance(signature, nearestGroup)
	group, winner := nearestGroup, nearestGroup
	if !p.seeds[nearestGroup].state.Composite {
		group = p.crossBoundaries(ranking, nearestGroup, squaredDistance)
		if winner = group; p.seeds[nearestSeed].Spare {
			winner = nearestSeed
		}
	}
	if winner != nearestGroup {
		squaredDistance = p.measureSquaredDistance(signature, winner)
	}
	outcome := Outcome{Group: p.seeds[group].ID, Winner: p.seeds[winner].ID, SquaredDistance: float32(squaredDistance)}
	if rival := ranking.findNearest(func(index int) bool { return index != winner }); rival >= 0 && !ranking.isOutlier(rival) {
		outcome.Rival = p.seeds[rival].ID
	}
	return outcome
}

// isOutlier reports whether the signature is far larger than those of the seed at index. Its push on that seed
// would have no bound, since the weight of a push depends on the distance from the winner.
func (r ranking) isOutlier(index int) bool {
	state := r.pool.seeds[index].state
	return state.CentroidMass > 0 && r.squaredNorm > state.getOutlierLimit(r.pool.squaredNorms[index])
}

func (p *Pool) measureSquaredDistance(signature []float32, index int) float64 {
	return clampStatistic(tensor.SquaredDistance(signature, p.seeds[index].GetCentroid()), minDivisor)
}

// crossBoundaries moves from the group at index current to the adjacent group with the best
// positive log-odds, until there is none, and returns that group's index.
func (p *Pool) crossBoundaries(ranking ranking, current int, squaredDistance float64) int {
	scoreLimit := ranking.scores[current] + maxBoundaryExcess*squaredDistance
	for range maxBoundaryCrossings {
		best, bestLogOdds := current, 0.0
		for _, sides := range ranking.listNearestBoundaries(current) {
			if !ranking.isWithin(sides.owner, scoreLimit) || !ranking.isWithin(sides.neighbor, scoreLimit) {
				continue
			}
			product := float64(tensor.Dot(ranking.signature, sides.discriminant))
			logOdds := (product-sides.Offset)/squaredDistance + sides.LogPrior
			other := sides.owner
			if other == current {
				other, logOdds = sides.neighbor, -logOdds
			}
			if logOdds > bestLogOdds {
				best, bestLogOdds = other, logOdds
			}
		}
		if best == current {
			break
		}
		current = best
	}
	return current
}
