package review

import (
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

const (
	// minSpareSupport is the support below which a spare has faded.
	minSpareSupport = 0.25
	// A spare that has earned no group with spareClientMultiple times Config.GetMinTestClients is taken to follow an existing group.
	spareClientMultiple = 3
)

// reviewSpares gives a group to the clients of a spare if that is worth its cost. A spare collects a new
// community from all groups, when none of them has enough of its clients for a search. The spares that
// have faded or failed are replaced, which keeps the pool over-specified.
func (r *round) reviewSpares() {
	bySpare := map[uint64][]*member{}
	for _, group := range r.pool.ListGroups() {
		for _, m := range r.getSample(group.ID).members {
			if m.spare != 0 {
				bySpare[m.spare] = append(bySpare[m.spare], m)
			}
		}
	}
	testSizes := map[uint64]int{}
	for _, spare := range r.pool.ListSeeds() {
		if !spare.Spare {
			continue
		}
		members, state := bySpare[spare.ID], spare.GetState()
		testSizes[spare.ID] = r.spareTestSizes[spare.ID]
		isPromoted := false
		if len(members) >= r.config.MinGroupClients && float64(len(members)) > (1+searchGrowth)*float64(testSizes[spare.ID]) {
			testSizes[spare.ID], isPromoted = len(members), r.promoteSpare(members)
		}
		hasFaded := state.CentroidMass > 0 && state.Support < minSpareSupport && r.now-state.CreatedAt > r.config.SupportHalfLifeSeconds
		isRedundant := testSizes[spare.ID] >= spareClientMultiple*r.config.GetMinTestClients() || state.CentroidMass >= r.config.CentroidMemory
		isErased := len(members) == 0 && slices.Contains(r.erasedSpares, spare.ID)
		if isPromoted || hasFaded || isRedundant || isErased {
			r.intents = append(r.intents, grouping.Intent{Type: grouping.IntentRenewSpares, Group: spare.ID})
		}
	}
	if r.spareTestSizes, r.erasedSpares = testSizes, nil; len(testSizes) != r.config.SpareSeeds {
		r.intents = append(r.intents, grouping.Intent{Type: grouping.IntentRenewSpares})
	}
}

// compareWithOwnGroups tests members against other clients of their groups, in the same proportions.
// Clients that merely lie between several groups differ from each one of them, but not from that mixture.
func (r *round) compareWithOwnGroups(members []*member) candidate {
	sideLimit := min(quickTestClients, r.getCohortLimit()/2)
	members = getLatest(members, sideLimit)
	memberCounts := map[uint64]int{}
	for _, m := range members {
		memberCounts[m.group]++
	}
	var controls []*member
	for _, id := range slices.Sorted(maps.Keys(memberCounts)) {
		controls = append(controls, getLatest(excludeMembers(r.getSample(id).members, members), sideLimit*memberCounts[id]/len(members))...)
	}
	if len(controls) < r.config.MinGroupClients {
		return candidate{}
	}
	result := r.measurePair(members, controls, false, getSplitRequirement(r.config))
	// Relabeling can also end at one of the groups against the others. About half of the inside are then controls.
	if 4*len(excludeMembers(result.listInside(), members)) > result.ClientCount {
		return candidate{}
	}
	return result
}

func (r *round) promoteSpare(members []*member) bool {
	found := r.compareWithOwnGroups(members)
	// A spare wins the extremes of far more clients than the cohort has, which the chance gain does not allow for.
	if !found.supportsSplit(r.config.MinGroupClients) || !found.isConclusive(r.config) {
		return false
	}
	parent := r.pool.FindNearestGroup(estimateMembers(found.listInside()).Centroid, func(*grouping.Seed) bool { return true })
	if parent.Pinned || r.pool.IsAnchored(parent) || !r.canSplit(parent) || !r.isRepresentative(parent) {
		return false
	}
	found = r.compareWithGroup(found.listInside(), parent, getSplitRequirement(r.config)).candidate
	remaining := r.getSample(parent.ID).members
	return found.supportsSplit(r.config.MinGroupClients) && len(excludeMembers(remaining, found.listInside())) >= r.config.MinGroupClients &&
		r.proposeSplit(parent, found, r.measureSampledShare(parent, found))
}
