package review

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// A search starts from neighborhoodStarts sets of startClients similar clients. Each grows from one client, by growthClients in each pass.
	startClients       = 9
	neighborhoodStarts = 32
	growthClients      = 3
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
	addCandidate := func(p *partition, isBroad bool) {
		if p.inside.count > p.outside.count {
			p.swapSides()
		}
		switch e := p.measureEvidence(required); {
		case !e.supportsSplit(minClientCount):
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
		addCandidate(c.fitPartition(c.listNearest(index*len(c.members)/broadStarts, 3*startClients), true, maxRelabelPasses), true)
	}
	// A faint region shows in no neighborhood. These starts come last, since they also cut across distinct regions.
	for index := 0; index < componentStarts && len(broad) == 0; index++ {
		order := c.sortByComponent(index*len(c.members)/componentStarts, mixtureIterations)
		addCandidate(c.fitPartition(order[:len(order)/5], true, maxRelabelPasses), true)
	}
	candidates := slices.Concat(excludeCrossedCandidates(narrow), broad)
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

// listNeighborhoodStarts grows a set from each client, and returns the most distinct ones. The tightest sets would all be
// the extremes of a few topics. A rare dialect's client has few others among its nearest neighbors, so the sets grow gradually.
func (c *cohort) listNeighborhoodStarts() (starts [][]int) {
	sets, separations := make([][]int, len(c.members)), make([]float64, len(c.members))
	for center := range c.members {
		set := c.listNearest(center, growthClients)
		for range startClients / growthClients {
			set = c.newPartition(set).selectTypical(min(len(set)+growthClients, startClients, len(c.members)/3+1))
		}
		sets[center], separations[center] = set, c.newPartition(set).measureLeastSeparation()
	}
	isCovered := make([]bool, len(c.members))
	for _, index := range slices.Backward(sortIndexes(separations)) {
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
