package review

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// quickTestClients is the size of each side in a first, cheap comparison. Each further one has testSizeMultiple times as many.
	quickTestClients = 96
	testSizeMultiple = 4
	// conclusiveSeparation is the separation from which more clients improve neither a decision nor a boundary.
	conclusiveSeparation = 6
)

// comparison is the test of some clients, the inside, against a neighboring group.
type comparison struct {
	// The partition is nil if either side has too few clients.
	candidate
	neighbor *grouping.Seed
}

// isTailOfAnotherGroup reports whether the child of split, whose clients are inside, fails required against a well-sampled group from which
// it would win clients. That need not be a near group: the tail of an elongated community is nearer to other centroids than to its own.
func (r *round) isTailOfAnotherGroup(inside []*member, split grouping.Intent, ranking []*grouping.Seed, required requirement) bool {
	return slices.ContainsFunc(r.listRelatedGroups(ranking), func(group *grouping.Seed) bool {
		members := getLatest(r.listRepresentatives(r.getSample(group.ID), inside), testSizeMultiple*quickTestClients)
		if group.ID == split.Group || r.isRemoved[group.ID] || len(members) < quickTestClients ||
			len(r.listWonMembers(split.ChildEstimate, group, getLatest(members, quickTestClients))) < 2 {
			return false
		}
		// The far end of a tail differs from its community. Together with the clients that its centroid would win, it does not.
		return !r.compareWithGroup(append(r.listWonMembers(split.ChildEstimate, group, members), inside...), group, required).meetsRequirement()
	})
}

// listWonMembers returns those of members that are nearer to child than to group.
func (r *round) listWonMembers(child *grouping.Estimate, group *grouping.Seed, members []*member) []*member {
	r.work += float64(len(members) * r.signatureSize)
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool {
		m.decodeSignature(r.buffer)
		return float64(tensor.SquaredDistance(r.buffer, child.Centroid)-tensor.SquaredDistance(r.buffer, group.GetCentroid())) >= child.Noise
	})
}

// compareWithGroups tests whether members meet required against each of neighbors.
func (r *round) compareWithGroups(members []*member, neighbors []*grouping.Seed, required requirement) []comparison {
	members = slices.Clone(members) // refreshSample modifies the samples.
	comparisons := make([]comparison, len(neighbors))
	for index, neighbor := range neighbors {
		comparisons[index] = r.compareWithGroup(members, neighbor, required)
		// After an event, the neighbor's sample may hold clients that it no longer serves.
		departureCount := r.getSample(neighbor.ID).departureCount
		if !comparisons[index].meetsRequirement() && r.refreshSample(neighbor).departureCount >= departureCount+minSideClients {
			comparisons[index] = r.compareWithGroup(members, neighbor, required)
		}
	}
	return comparisons
}

// compareWithGroup enlarges the test until it is conclusive. Only the whole sample can show that
// an existing group fails, since the search that found the group had that much.
func (r *round) compareWithGroup(members []*member, neighbor *grouping.Seed, required requirement) comparison {
	others := r.listRepresentatives(r.getSample(neighbor.ID), members)
	result := candidate{evidence: evidence{ClientCount: len(members), OtherClientCount: len(others), requirement: required}}
	for sideLimit := quickTestClients; min(len(members), len(others)) >= minSideClients; sideLimit *= testSizeMultiple {
		inside := getLatest(members, min(sideLimit, r.getCohortLimit()/2))
		outside := getLatest(others, min(sideLimit, r.getCohortLimit()-len(inside)))
		result = r.measurePair(inside, outside, isBroadShare(len(members), len(others)), required)
		isConclusive := result.meetsRequirement() || required != getMergeRequirement(r.config)
		if sideLimit == quickTestClients {
			isConclusive = result.meetsRequirement() && result.Separation >= conclusiveSeparation
		}
		if isConclusive || sideLimit >= max(len(members), len(others)) || len(inside)+len(outside) == r.getCohortLimit() {
			break
		}
	}
	return comparison{result, neighbor}
}

// measurePair relabels the clients of two disjoint sets, so that misassigned ones do not hide a gain.
func (r *round) measurePair(inside, outside []*member, isBroad bool, required requirement) candidate {
	c, start := newCohort(slices.Concat(inside, outside)), listRange(len(inside))
	defer func() { r.work += c.work }()
	p := c.fitPartition(start, isBroad, maxRelabelPasses/2)
	result := candidate{p, p.measureEvidence(required)}
	if !result.meetsRequirement() {
		p = c.fitHardPartition(start)
		if e := p.measureEvidence(required); e.meetsRequirement() {
			return candidate{p, e}
		}
		if found, isFound := c.measureGap(start, required); isFound {
			return found
		}
	}
	return result
}

// findFailure returns the failed comparison with the least separation, or nil.
func findFailure(comparisons []comparison) (failed *comparison) {
	for index, c := range comparisons {
		if !c.meetsRequirement() && (failed == nil || c.Separation < failed.Separation) {
			failed = &comparisons[index]
		}
	}
	return failed
}

// makeFits returns the boundaries of a group with the given size. Samples are capped and enriched,
// so the prior odds come from the sizes.
func makeFits(comparisons []comparison, size float64) (fits []*grouping.Fit) {
	for _, c := range comparisons {
		if c.partition != nil && c.isSeparated() {
			fits = append(fits, c.makeFit(c.neighbor.ID, (size+1)/(c.neighbor.GetSize()+1)))
		} else { // A zero discriminant leaves the decision to distance.
			fits = append(fits, &grouping.Fit{Boundary: &grouping.Boundary{Neighbor: c.neighbor.ID}, Discriminant: make([]float32, len(c.neighbor.GetCentroid()))})
		}
	}
	return fits
}
