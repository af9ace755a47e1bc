package review

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// A search starts from neighborhoodStarts sets of startClients similar clients, each of which is reselected refinementPasses times.
	startClients       = 12
	neighborhoodStarts = 32
	refinementPasses   = 2
	// A search grows a broad region from the neighborhoods of broadStarts evenly spaced clients, and from componentStarts components.
	broadStarts     = 32
	componentStarts = 12
	// Power iteration gives a mixture of the leading principal components after mixtureIterations, and the first after principalIterations.
	mixtureIterations   = 5
	principalIterations = 20
)

// candidate is a partition with its evidence.
type candidate struct {
	*partition
	evidence
}

// searchCandidates returns the partitions that support a split, with the smaller side inside. They are in
// descending order of gain, so that regions are split off before the most distinct parts of them.
func (c *cohort) searchCandidates(config grouping.Config) []candidate {
	var narrow, broad []candidate
	addCandidate := func(p *partition, isBroad bool) {
		if p.inside.count > p.outside.count {
			p.swapSides()
		}
		switch e := p.measureEvidence(getSplitRequirement(config)); {
		case !e.supportsSplit(config):
		case isBroadShare(e.ClientCount, e.OtherClientCount):
			broad = append(broad, candidate{p, e})
		case !isBroad: // A broad fit overstates a small side.
			narrow = append(narrow, candidate{p, e})
		}
	}
	for _, start := range c.listNeighborhoodStarts() {
		addCandidate(c.fitPartition(start, false, maxRelabelPasses), false)
	}
	for index := range broadStarts {
		addCandidate(c.fitPartition(c.listNearest(index*len(c.members)/broadStarts, 2*startClients), true, maxRelabelPasses), true)
	}
	// A faint region shows in no neighborhood. These starts come last, since they also cut across distinct regions.
	for index := 0; index < componentStarts && len(broad) == 0; index++ {
		order := c.sortByComponent(index*len(c.members)/componentStarts, mixtureIterations)
		addCandidate(c.fitPartition(order[:len(order)/5], true, maxRelabelPasses), true)
	}
	candidates := slices.Concat(excludeCrossedCandidates(narrow), broad)
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.Gain, a.Gain) })
	return candidates
}

// excludeCrossedCandidates omits a candidate if a fifth of its clients are also in unrelated ones with at least two thirds
// of its loss gain. A client has one community but many sparse features, whose combinations would need exponentially many groups.
func excludeCrossedCandidates(candidates []candidate) []candidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool {
		inside := c.listInside()
		exclusive := inside
		for _, other := range candidates {
			if others := other.listInside(); 3*other.PredictedLossGain >= 2*c.PredictedLossGain && !isMostlyWithin(inside, others) && !isMostlyWithin(others, inside) {
				exclusive = excludeMembers(exclusive, others)
			}
		}
		return 5*len(exclusive) < 4*len(inside)
	})
}

// listNearest returns the indexes of the count clients that are most like the one at index center, but at most a third of the cohort.
func (c *cohort) listNearest(center, count int) []int {
	return selectLargest(len(c.members), min(count, len(c.members)/3+1), func(index int) float64 { return float64(c.gram[center][index]) })
}

// listNeighborhoodStarts covers the cohort with sets of nearest neighbors, refines each, and returns those with the
// most loss gain. The tightest sets would all be the extremes of a few topics.
func (c *cohort) listNeighborhoodStarts() (starts [][]int) {
	var sets [][]int
	var gains []float64
	isCovered := make([]bool, len(c.members))
	for center := range c.members {
		if isCovered[center] {
			continue
		}
		set := c.listNearest(center, startClients)
		coverClients(isCovered, set)
		p := c.newPartition(set)
		for range refinementPasses {
			set = p.selectTypical(len(set))
			p = c.newPartition(set)
		}
		sets, gains = append(sets, set), append(gains, p.predictLossGain())
	}
	clear(isCovered)
	for _, index := range slices.Backward(sortIndexes(gains)) {
		if len(starts) < neighborhoodStarts && 2*coverClients(isCovered, sets[index]) > len(sets[index]) {
			starts = append(starts, sets[index])
		}
	}
	return starts
}

// coverClients sets isCovered at indexes, and returns how many of them were not set.
func coverClients(isCovered []bool, indexes []int) (newCount int) {
	for _, index := range indexes {
		if !isCovered[index] {
			isCovered[index] = true
			newCount++
		}
	}
	return newCount
}

// sortByComponent returns the clients' indexes in descending order of the component that
// iterations steps of power iteration reach from the client at index start.
func (c *cohort) sortByComponent(start, iterations int) []int {
	component := make([]float64, len(c.members))
	component[start] = -1
	for range iterations {
		next := make([]float32, len(component))
		norm := max(floats.Norm(component, 2), minVariance)
		for index, value := range component {
			tensor.Axpy(float32(value/norm), c.gram[index], next)
		}
		for index, value := range next {
			component[index] = float64(value)
		}
	}
	return sortIndexes(component)
}
