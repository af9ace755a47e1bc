package review

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// minTailShare is the share of a group's size from which another group's tail needs a boundary.
const minTailShare = 0.1

// addTailNeighbor returns neighbors with the larger group from which group wins the most clients by distance, if those are many.
// That need not be a near group, and its tail could outnumber group's own clients. It replaces the last neighbor if there is no free boundary.
func (r *round) addTailNeighbor(group *grouping.Seed, neighbors []*grouping.Seed) []*grouping.Seed {
	keptCount := min(len(neighbors), grouping.MaxBoundaries-1)
	var source *grouping.Seed
	maxTailSize := minTailShare * group.GetSize()
	for _, other := range r.listRelatedGroups(r.rankNeighbors(group)) {
		isLarger := other.GetSize() > group.GetSize() && len(r.getSample(other.ID).members) >= quickTestClients
		if !isLarger || other.Pinned || r.isRemoved[other.ID] || slices.Contains(neighbors[:keptCount], other) || !r.isRepresentative(other) {
			continue
		}
		if tailSize := r.estimateTailSize(other, group); tailSize > maxTailSize {
			source, maxTailSize = other, tailSize
		}
	}
	if source == nil {
		return neighbors
	}
	return append(neighbors[:keptCount], source)
}

// estimateTailSize returns the size of source's community that is nearer to group. The sample
// of source lacks those clients, so they are extrapolated from a normal distribution of the others' margins.
func (r *round) estimateTailSize(source, group *grouping.Seed) float64 {
	shift := slices.Clone(group.GetCentroid())
	tensor.Axpy(-1, source.GetCentroid(), shift)
	midpoint := float64(tensor.Dot(shift, source.GetCentroid())) + float64(tensor.Dot(shift, shift))/2
	members := getLatest(r.getSample(source.ID).members, quickTestClients)
	r.work += float64(len(members) * r.signatureSize)
	margins := make([]float64, len(members))
	for index, m := range members {
		m.decodeSignature(r.buffer)
		margins[index] = float64(tensor.Dot(shift, r.buffer)) - midpoint
	}
	// A deviation from the quartiles ignores a client with a huge signature.
	slices.Sort(margins)
	computeQuantile := func(share float64) float64 { return stat.Quantile(share, stat.Empirical, margins, nil) }
	deviation := (computeQuantile(0.75) - computeQuantile(0.25)) / (2 * distuv.UnitNormal.Quantile(0.75))
	return source.GetSize() * distuv.UnitNormal.CDF(computeQuantile(0.5)/math.Max(deviation, minVariance))
}
