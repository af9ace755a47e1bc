package review

import (
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// proposedSplit is a split of the current review.
type proposedSplit struct {
	intent grouping.Intent
	inside []*member
}

// searchGroup splits off the subsets of group that are worth a group of their own. Subsets whose gain is in
// doubt become pending splits. So do all subsets of an incomplete sample, whose outliers overstate their gain and share.
func (r *round) searchGroup(group *grouping.Seed) {
	if !r.canSplit(group) {
		return
	}
	sample := r.getSample(group.ID)
	sample.screenedCount, sample.screenedAt = sample.arrivalCount, r.now
	// A dialect that reports while its parent does not would take days to make a full search due.
	if r.measureFullSearchUrgency(group) < 1 && len(r.searchSample(sample, quickTestClients)) == 0 {
		return
	}
	r.refreshSample(group)
	sample.search = r.newTestRecord(group, nil)
	var decided []*member
	formerCount := len(r.splits) + len(r.pendingSplits)
	defer func() {
		sample.searchYield = (sample.searchYield + float64(len(r.splits)+len(r.pendingSplits)-formerCount)) / 2
	}()
	for _, found := range r.searchSample(sample, len(sample.members)) {
		inside := found.listInside()
		switch {
		case isMostlyWithin(inside, decided) || r.isPending(found):
		case !r.isComplete(sample) || !found.isConclusive(r.config):
			r.addPendingSplit(group, found)
		default:
			r.proposeSplit(group, found, r.measureSampledShare(group, found))
			decided = append(decided, inside...)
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
	if r.work += c.work; !r.isComplete(sample) {
		return candidates // Later clients may show a tiny candidate to be no feature.
	}
	if feature, isConclusive := measureFeatures(c.smallPartitions); isConclusive && len(members) == len(sample.members) {
		sample.feature = feature
	}
	return slices.DeleteFunc(candidates, func(found candidate) bool {
		return r.isFeature(sample, found, float64(found.ClientCount)/float64(len(sample.members)))
	})
}

// measureSampledShare returns the share of found's clients among them and parent's sample.
func (r *round) measureSampledShare(parent *grouping.Seed, found candidate) float64 {
	return float64(found.ClientCount) / float64(found.ClientCount+len(excludeMembers(r.getSample(parent.ID).members, found.listInside())))
}

// canSplit reports whether the intents of this review change group by nothing but splits.
func (r *round) canSplit(group *grouping.Seed) bool {
	return !r.isChanged[group.ID] || slices.ContainsFunc(r.splits, func(s proposedSplit) bool { return s.intent.Group == group.ID })
}

// proposeSplit adds the split of found from parent, unless the next review would merge the child into a third group.
// childShare is relative to parent before this review. The parent keeps the larger side of each further split.
func (r *round) proposeSplit(parent *grouping.Seed, found candidate, childShare float64) bool {
	if r.canBeDrift(found) {
		r.getSample(parent.ID).search = testRecord{} // The reports that end the doubt need not change the sample.
		return false
	}
	revision, remainingShare := parent.GetState().Revision, 1.0
	var taken []*member
	for _, s := range r.splits {
		if s.intent.Group == parent.ID {
			revision, remainingShare, taken = s.intent.Revision+1, remainingShare*(1-s.intent.ChildShare), append(taken, s.inside...)
		}
	}
	if inside := found.listInside(); len(taken) > 0 && (2*childShare > remainingShare || len(excludeMembers(inside, taken)) < len(inside) ||
		len(r.listRepresentatives(r.getSample(parent.ID), slices.Concat(taken, inside))) < r.config.MinGroupClients) {
		return false
	}
	intent, lossGain := r.makeSplit(parent, found, childShare/remainingShare, taken), found.LossGainBound
	if r.isFeature(r.getSample(parent.ID), found, childShare) || r.isRefuted(intent, lossGain) || r.isRefutedByResults(parent, lossGain, found.ClientCount) {
		return false
	}
	if anchored := r.pool.FindAnchoredGroup(intent.ChildEstimate.Centroid); anchored != nil && r.isChildsCommunity(anchored, intent) {
		r.endAnchoring(anchored, parent, found.listInside())
		return false
	}
	ranking := r.rankGroups(intent.ChildEstimate.Centroid)
	neighbors := r.listNeighbors(ranking, func(other *grouping.Seed) bool {
		return other == parent || len(r.getSample(other.ID).members) >= min(found.ClientCount, quickTestClients)
	})
	neighbors = slices.DeleteFunc(neighbors, func(other *grouping.Seed) bool { return other == parent })
	required := getMergeRequirement(r.config)
	required.errorCount = plausibleErrors
	comparisons := r.compareWithGroups(found.listInside(), neighbors[:min(len(neighbors), grouping.MaxBoundaries-1)], required)
	if findFailure(comparisons) != nil || r.isProposedChild(found.listInside(), intent.ChildEstimate, required) ||
		r.isTailOfAnotherGroup(found.listInside(), intent, ranking, required) {
		return false
	}
	intentCount := len(r.intents)
	if !r.reserveGroup(parent, lossGain) {
		return false
	}
	if intent.Revision = revision; len(r.intents) > intentCount && r.intents[intentCount].Successor == parent.ID {
		intent.Revision++ // reserveGroup has merged a group into parent.
	}
	intent.Fits = append(intent.Fits, makeFits(comparisons, childShare*parent.GetSize())...)
	r.intents, r.isChanged[parent.ID] = append(r.intents, intent), true
	r.splits = append(r.splits, proposedSplit{intent, found.listInside()})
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

// isProposedChild reports whether inside, whose centroid is child's, fails required against the nearest child of this review.
func (r *round) isProposedChild(inside []*member, child *grouping.Estimate, required requirement) bool {
	if len(r.splits) == 0 {
		return false
	}
	nearest := r.splits[selectLargest(len(r.splits), 1, func(index int) float64 {
		other := r.splits[index].intent.ChildEstimate
		return other.Noise - float64(tensor.SquaredDistance(child.Centroid, other.Centroid))
	})[0]]
	others := getLatest(excludeMembers(nearest.inside, inside), quickTestClients)
	return len(others) < minSideClients || !r.measurePair(getLatest(inside, quickTestClients), others, true, required).meetsRequirement()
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

// makeSplit returns the split of found from parent, whose earlier children have taken members.
func (r *round) makeSplit(parent *grouping.Seed, found candidate, childShare float64, taken []*member) grouping.Intent {
	inside := found.listInside()
	remaining := r.listRepresentatives(r.getSample(parent.ID), slices.Concat(inside, taken))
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
		return current.makeSplit(group, candidates[0], current.measureSampledShare(group, candidates[0]), nil), nil
	}
	if group.GetState().Composite {
		// Both halves would follow the one cluster that the sample shows, and the others would have no group.
		return grouping.Intent{}, fmt.Errorf("the %d sampled clients of group %d do not yet cover the groups that were merged into it", len(c.members), id)
	}
	halves := c.newPartition(c.sortByComponent(r.random.IntN(len(c.members)), principalIterations)[:len(c.members)/2])
	if !halves.isSeparated() {
		return grouping.Intent{}, fmt.Errorf("the %d sampled clients of group %d have no direction along which to split", len(c.members), id)
	}
	return current.makeSplit(group, candidate{halves, halves.measureEvidence(getSplitRequirement(current.config))}, 0.5, nil), nil
}
