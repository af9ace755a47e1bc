package review

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// If communities lie on one line, a side of any cut has several, whose spread hides the gap. So the clients next to the cut are tested alone.
// A continuum then has no more separation than a uniform distribution, and only a conclusive gain counts.
const (
	// minGapClients is the fewest clients on each side of such a test.
	minGapClients = 8
	// minGapShift is the squared shift below which no direction has enough of the variance to hide a conclusive gap.
	minGapShift = 0.25
)

// searchGap returns the result of measureGap for the most distinct cut through the first principal component.
func (c *cohort) searchGap(required requirement) (_ candidate, isFound bool) {
	projections := c.computeComponent(0, principalIterations)
	floats.Mul(projections, c.radii)
	order := sortIndexes(projections)
	slices.Sort(projections)
	bestCount, bestSeparation := 0, 0.0
	for count := minGapClients; count <= len(order)-minGapClients; count++ {
		size := max(min(count, len(order)-count)/2, minGapClients)
		lowerMean, lowerVariance := stat.MeanVariance(projections[count-size:count], nil)
		upperMean, upperVariance := stat.MeanVariance(projections[count:count+size], nil)
		if separation := (upperMean - lowerMean) / math.Sqrt(max(lowerVariance, upperVariance, minVariance)); separation > bestSeparation {
			bestCount, bestSeparation = count, separation
		}
	}
	if 2*bestCount > len(order) {
		return c.measureGap(order[bestCount:], required)
	}
	return c.measureGap(order[:bestCount], required)
}

// measureGap tests the clients at indexes against the others, in ever narrower windows around the cut between them.
func (c *cohort) measureGap(indexes []int, required requirement) (_ candidate, isFound bool) {
	whole, sideSize := c.newPartition(indexes), min(len(indexes), len(c.members)-len(indexes))
	if sideSize < minGapClients || whole.measureSquaredShift() < minGapShift {
		return candidate{}, false
	}
	// The weighted sum of all residuals is 0, so the inside's has the direction of the shift.
	targets := make([]float32, len(c.members))
	for _, index := range indexes {
		targets[index] = float32(1 / c.radii[index])
	}
	projections := make([]float64, len(c.members))
	for index := range projections {
		projections[index] = c.radii[index] * float64(tensor.Dot(c.gram[index], targets))
	}
	var inside, outside []*member
	for _, index := range sortIndexes(projections) {
		if whole.labels[index] > 0 {
			inside = append(inside, c.members[index])
		} else {
			outside = append(outside, c.members[index])
		}
	}
	for size := sideSize; size >= max(sideSize/4, minGapClients); size /= 2 {
		window := newCohort(slices.Concat(inside[:size], getLatest(outside, size)))
		p := window.fitHardPartition(listRange(size))
		e := p.measureEvidence(required)
		c.work += window.work
		// Relabeling can also end at another cut, which says nothing about this one.
		isSameCut := 8*(len(excludeMembers(inside[:size], p.listInside()))+len(excludeMembers(p.listInside(), inside))) <= size
		if isSameCut && e.exceedsCost(requirement{Cost: required.Cost, errorCount: conclusiveErrors, isProvisional: true}) {
			return candidate{p, e}, true
		}
	}
	return candidate{}, false
}
