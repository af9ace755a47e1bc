package review

import (
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// searchGroup splits off the subset of group that gains most from a group of its own. Subsets whose gain is in
// doubt become pending splits. So do all subsets of an incomplete sample, whose outliers overstate their gain and share.
func (r *round) searchGroup(group *grouping.Seed) {
	sample := r.getSample(group.ID)
	sample.screenedCount = sample.arrivalCount
	// A dialect that reports while its parent does not would take days to make a full search due.
	if r.measureFullSearchUrgency(group) < 1 && len(r.searchSample(sample, quickTestClients)) == 0 {
		return
	}
	r.refreshSample(group)
	sample.search = r.newTestRecord(group, nil)
	var rejected []*member
	for _, found := range r.searchSample(sample, len(sample.members)) {
		inside := found.listInside()
		switch {
		case isMostlyWithin(inside, rejected) || r.isPending(found):
		case !r.isComplete(sample) || !found.isConclusive(r.config):
			r.addPendingSplit(group, found)
		case r.proposeSplit(group, found, r.measureSampledShare(group, found)):
			return
		default:
			rejected = append(rejected, inside...)
		}
	}
}

// searchSample returns the candidates among the latest memberLimit members of sample.
func (r *round) searchSample(sample *groupSample, memberLimit int) []candidate {
	members := getLatest(sample.members, memberLimit)
	if len(members) < 2*r.config.MinGroupClients || r.config.MaxGroups == 1 {
		return nil
	}
	c := newCohort(slices.Clone(members))
	required, minClientCount := getSplitRequirement(r.config), r.config.MinGroupClients
	if !r.isComplete(sample) { // A pending split of a rare dialect costs little, and finds clients that the sample would not retain.
		required, minClientCount = getProvisionalRequirement(r.config, plausibleErrors), minSideClients
	}
	candidates := c.searchCandidates(required, minClientCount)
	r.work += c.work
	return candidates
}

// measureSampledShare returns the share of found's clients among them and parent's sample.
func (r *round) measureSampledShare(parent *grouping.Seed, found candidate) float64 {
	return float64(found.ClientCount) / float64(found.ClientCount+len(excludeMembers(r.getSample(parent.ID).members, found.listInside())))
}

// proposeSplit adds the split of found from parent, unless the next review would merge the child into a third group.
func (r *round) proposeSplit(parent *grouping.Seed, found candidate, childShare float64) bool {
	intent, lossGain := r.makeSplit(parent, found, childShare), found.LossGainBound
	if r.isRefuted(intent, lossGain) || r.isRefutedByResults(parent, lossGain, found.ClientCount) {
		return false
	}
	if anchored := r.pool.FindAnchoredGroup(intent.ChildEstimate.Centroid); anchored != nil && r.isChildsCommunity(anchored, intent) {
		r.endAnchoring(anchored, parent, found.listInside())
		return false
	}
	neighbors := r.listNeighbors(intent.ChildEstimate.Centroid, func(other *grouping.Seed) bool {
		return other == parent || len(r.getSample(other.ID).members) >= min(found.ClientCount, quickTestClients)
	})
	neighbors = slices.DeleteFunc(neighbors, func(other *grouping.Seed) bool { return other == parent })
	required := getMergeRequirement(r.config)
	required.errorCount = plausibleErrors
	comparisons := r.compareWithGroups(found.listInside(), neighbors[:min(len(neighbors), grouping.MaxBoundaries-1)], required)
	if findFailure(comparisons) != nil || r.isTailOfAnotherGroup(found.listInside(), intent, required) || !r.reserveGroup(parent, lossGain) {
		return false
	}
	intent.Fits = append(intent.Fits, makeFits(comparisons, intent.ChildShare*parent.GetState().Support)...)
	if r.isChanged[parent.ID] {
		intent.Revision++ // reserveGroup has merged a group into parent.
	}
	r.intents, r.isChanged[parent.ID] = append(r.intents, intent), true
	r.splitCount++
	revisions := map[uint64]uint64{}
	for _, c := range comparisons {
		revisions[c.neighbor.ID] = c.neighbor.GetState().Revision
	}
	r.getSample(parent.ID).splitNeighborRevisions = revisions
	for _, m := range found.listInside() {
		if r.members[m.client] == nil { // The child's first test needs the clients that were evicted while the split was pending.
			r.storeMember(m, grouping.Outcome{Group: parent.ID, Winner: parent.ID})
		}
	}
	return true
}

// rescheduleOutdatedSplit makes a search due if a neighbor of the proposed split has changed in pool. The engine
// drops such a split, and clients that repeat their signatures would never make another search due.
func (s *groupSample) rescheduleOutdatedSplit(pool *grouping.Pool) {
	for id, revision := range s.splitNeighborRevisions {
		if neighbor := pool.GetSeed(id); neighbor == nil || neighbor.GetState().Revision != revision {
			s.search, s.splitNeighborRevisions = testRecord{}, nil
			return
		}
	}
}

// isChildsCommunity reports whether the child of split would win most of the migrated clients of an anchored group.
func (r *round) isChildsCommunity(group *grouping.Seed, split grouping.Intent) bool {
	refit := grouping.Intent{Type: grouping.IntentRefit, Group: group.ID, Revision: group.GetState().Revision, Estimate: split.ChildEstimate, Fits: split.Fits}
	pool, _, err := r.pool.ApplyIntent(refit, 0, r.now)
	if err != nil {
		return false
	}
	members, wonCount := r.getSample(group.ID).members, 0
	for _, m := range members {
		if r.competeMember(pool, m).Group == group.ID {
			wonCount++
		}
	}
	return 2*wonCount > len(members)
}

// endAnchoring refits an anchored group with the new clients of its community, which parent serves. A split would give them a second group.
func (r *round) endAnchoring(group, parent *grouping.Seed, newMembers []*member) {
	neighbors := slices.DeleteFunc(r.listLargerNeighbors(group), func(other *grouping.Seed) bool { return other == parent })
	neighbors = slices.Insert(neighbors[:min(len(neighbors), grouping.MaxBoundaries-1)], 0, parent)
	members := slices.Concat(excludeMembers(r.getSample(group.ID).members, newMembers), newMembers)
	r.decideGroup(group, r.compareWithGroups(members, neighbors, getMergeRequirement(r.config)))
}

func (r *round) makeSplit(parent *grouping.Seed, found candidate, childShare float64) grouping.Intent {
	inside := found.listInside()
	remaining := r.listRepresentatives(r.getSample(parent.ID), inside)
	return grouping.Intent{
		Type: api.EventSplit, Group: parent.ID, Revision: parent.GetState().Revision,
		Evidence:      encodeEvidence(found.evidence),
		Fits:          []*grouping.Fit{found.makeFit(parent.ID, childShare/(1-childShare))},
		Estimate:      estimateMembers(remaining),
		ChildEstimate: estimateMembers(inside),
		ChildShare:    childShare,
	}
}

// ForceSplit returns the best split of the group that is worth its cost, or else halves the group.
// Unless the operator pins the child, a later review may merge it again.
func (r *Reviewer) ForceSplit(pool *grouping.Pool, id uint64) (grouping.Intent, error) {
	group := pool.GetSeed(id)
	if group == nil || group.Spare {
		return grouping.Intent{}, fmt.Errorf("group %d is not live", id)
	}
	current := r.newRound(pool, r.lastSeenAt)
	sample := current.refreshSample(group)
	if len(sample.members) < 2*minSideClients {
		return grouping.Intent{}, fmt.Errorf("group %d has %d sampled clients; a split needs at least %d", id, len(sample.members), 2*minSideClients)
	}
	c := newCohort(r.listRepresentatives(sample, nil))
	if candidates := c.searchCandidates(getSplitRequirement(current.config), current.config.MinGroupClients); len(candidates) > 0 {
		return current.makeSplit(group, candidates[0], current.measureSampledShare(group, candidates[0])), nil
	}
	if group.GetState().Composite {
		// Both halves would follow the one cluster that the sample shows, and the others would have no group.
		return grouping.Intent{}, fmt.Errorf("the %d sampled clients of group %d do not yet cover the groups that were merged into it", len(c.members), id)
	}
	halves := c.newPartition(c.sortByComponent(r.random.IntN(len(c.members)), principalIterations)[:len(c.members)/2])
	if !halves.isSeparated() {
		return grouping.Intent{}, fmt.Errorf("the %d sampled clients of group %d have no direction along which to split", len(c.members), id)
	}
	return current.makeSplit(group, candidate{halves, halves.measureEvidence(getSplitRequirement(current.config))}, 0.5), nil
}
