package review

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// listSourceGroups returns the sampled groups whose communities can account for the migrated clients of an anchored group.
func (r *round) listSourceGroups(group *grouping.Seed) []*grouping.Seed {
	return slices.DeleteFunc(r.pool.ListGroups(), func(source *grouping.Seed) bool {
		return !r.pool.CanHaveOnlyClientsOf(group, source) || len(r.getSample(source.ID).members) < r.config.MinGroupClients
	})
}

// hasForeignMajority reports whether members, the sample of an anchored group, mostly belong to communities that have migrated earlier.
// Its own community would lose the group if they supplied the centroid.
func (r *round) hasForeignMajority(group *grouping.Seed, members []*member) bool {
	sources := r.listSourceGroups(group)
	isSource := func(seed *grouping.Seed) bool { return slices.Contains(sources, seed) }
	nearest := r.pool.FindNearestGroup(group.GetCentroid(), isSource)
	if nearest == nil {
		return false
	}
	// The clients of one other community are as near to this group's centroid as to their own, so only a test shows them.
	members = getLatest(members, testSizeMultiple*quickTestClients)
	result := r.compareWithGroup(members, nearest, getMergeRequirement(r.config))
	if !result.meetsRequirement() {
		return true
	}
	latest, ownCount := getLatest(members, quickTestClients), 0
	r.work += float64(len(latest) * r.signatureSize * len(sources))
	for _, m := range excludeMembers(latest, excludeMembers(result.cohort.members, result.listInside())) {
		m.decodeSignature(r.buffer)
		if r.pool.FindNearestGroup(r.buffer, func(seed *grouping.Seed) bool { return seed == group || isSource(seed) }) == group {
			ownCount++
		}
	}
	return 2*ownCount <= len(latest)
}

// isSecondGroup reports whether other, into which an inherited group would be merged, is new and not much larger than that group was.
// Its community has then got it while the inherited group was anchored, and keeps its ID if the merge is reversed.
func (r *round) isSecondGroup(other, inherited *grouping.Seed) bool {
	sample := r.getSample(other.ID)
	return inherited.GetState().Transition != nil && other.GetState().Transition == nil && r.isComplete(sample) && r.canFold(other.ID, inherited.ID) && !r.isChanged[other.ID] &&
		uint64(len(sample.members)) < 2*inherited.GetState().Transition.GetFormerClientCount()
}
