package review

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// A search starts from batches of neighborhoodStarts sets of up to startClients similar clients.
	startClients       = 12
	neighborhoodStarts = 32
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

// searchCandidates returns the partitions that meet required and have minClientCount clients on each side, with the smaller side inside.
// They are in descending order of their total gain, so that regions are split off before the most distinct parts of them.
func (c *cohort) searchCandidates(required requirement, minClientCount int) []candidate {
	var narrow, broad []candidate
	addCandidate := func(p *partition, isBroad bool) evidence {
		if p.inside.count > p.outside.count {
			p.swapSides()
		}
		e := p.measureEvidence(required)
		// The tiny candidates of an incomplete sample resemble chance clusters, and later clients test them anyway.
		if !isBroad && !required.isProvisional && e.ClientCount >= minSideClients && !isBroadShare(e.ClientCount, e.OtherClientCount) {
			c.smallPartitions = append(c.smallPartitions, candidate{p, e})
		}
		switch {
		case !e.supportsSplit(minClientCount):
		case isBroadShare(e.ClientCount, e.OtherClientCount):
			broad = append(broad, candidate{p, e})
		case !isBroad: // A broad fit overstates a small side.
			narrow = append(narrow, candidate{p, e})
		}
		return e
	}
	conclusive := requirement{Cost: required.Cost, errorCount: conclusiveErrors, isProvisional: true}
	// A group that mixes hundreds of communities has as many candidates, so the search continues while most starts find a conclusive one.
	for starts := range slices.Chunk(c.listNeighborhoodStarts(required.isProvisional), neighborhoodStarts) {
		conclusiveCount := 0
		for _, start := range starts {
			if addCandidate(c.fitPartition(start, false, maxRelabelPasses), false).exceedsCost(conclusive) {
				conclusiveCount++
			}
		}
		if 2*conclusiveCount < neighborhoodStarts {
			break
		}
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
	if len(candidates) == 0 {
		if found, isFound := c.searchGap(required); isFound && found.supportsSplit(minClientCount) {
			return []candidate{found}
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.computeTotalGain(), a.computeTotalGain()) })
	return candidates
}

// excludeCrossedCandidates omits a candidate if a fifth of its clients are also in unrelated ones with at least four fifths
// of its separation. A client has one community but many sparse features, whose combinations would need exponentially many groups.
func excludeCrossedCandidates(candidates []candidate) []candidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool {
		inside := c.listInside()
		exclusive := inside
		for _, other := range candidates {
			if others := other.listInside(); 5*other.leastSeparation >= 4*c.leastSeparation && !isMostlyWithin(inside, others) && !isMostlyWithin(others, inside) {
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

// listNeighborhoodStarts covers the cohort with sets of nearest neighbors, reselects the clients of each, and returns
// the sets, most distinct first. The tightest ones would all be the extremes of a few topics.
//
// A rare dialect's client has few others among its nearest neighbors, so isExhaustive grows a set gradually from every client.
// That also finds chance clusters of a few clients, and suits only candidates that later clients will test.
func (c *cohort) listNeighborhoodStarts(isExhaustive bool) (starts [][]int) {
	setSizes := []int{startClients, startClients, startClients}
	if isExhaustive {
		setSizes = []int{3, 6, 9, 9}
	}
	var sets [][]int
	var separations []float64
	isCovered := make([]bool, len(c.members))
	for center := range c.members {
		if isCovered[center] && !isExhaustive {
			continue
		}
		set := c.listNearest(center, setSizes[0])
		coverClients(isCovered, set)
		for _, size := range setSizes[1:] {
			set = c.newPartition(set).selectTypical(min(size, len(c.members)/3+1))
		}
		sets, separations = append(sets, set), append(separations, c.newPartition(set).measureLeastSeparation())
	}
	clear(isCovered)
	for _, index := range slices.Backward(sortIndexes(separations)) {
		if 2*coverClients(isCovered, sets[index]) > len(sets[index]) {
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
	return sortIndexes(c.computeComponent(start, iterations))
}

// computeComponent returns the negated component of sortByComponent.
func (c *cohort) computeComponent(start, iterations int) []float64 {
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
	return component
}
