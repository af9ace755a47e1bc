package review

import (
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/tensor"
)

const (
	// retainedAffinity is the multiple of the median affinity at which a member is retained, and
	// maxRetainedShare bounds the retained part of a sample.
	retainedAffinity = 1.4
	maxRetainedShare = 0.25
	// The newcomers are searched again after newcomerSearchArrivals more of them, or
	// newcomerSearchInterval calls.
	newcomerSearchInterval = 6
	newcomerSearchArrivals = 32
	// A proposal's clients were picked as extremes, which deepens the valley. Unless its separation
	// is newcomerSeparationMultiple times the usual, a search of the whole group decides.
	newcomerSeparationMultiple = 1.5
	// confirmationClients is the number of a group's clients that a proposed child is compared with.
	confirmationClients = 384
	maxSplitsPerSearch  = 8
	// maxConfirmations bounds the proposals of one search that are compared with a group.
	maxConfirmations = 3
)

// searchGroup splits off the subsets of group that are communities of their own.
func (r *round) searchGroup(group *grouping.Seed) {
	sample, mark := r.refreshSample(group)
	sample.search = mark
	if len(sample.members) < 2*r.config.MinGroupClients || !r.canAddGroup() {
		return
	}
	c := r.buildCohort(slices.Clone(sample.members), decodeSignatures(sample.members))
	retainClosePairs(c)
	isTaken := make([]bool, len(c.members))
	var splits []grouping.Intent
	for _, found := range selectSupported(c.searchCandidates(sample.arrivalCount, r.config), r.config) {
		intent := makeSplit(group, &found)
		if !r.isNewCommunity(group, &found, intent.ChildEstimate) {
			continue
		}
		for _, index := range found.listSide(true) {
			isTaken[index] = true
		}
		intent.Revision += uint64(len(splits))
		intent.Estimate = c.estimateSide(isTaken, false)
		splits = append(splits, intent)
	}
	r.addSplits(splits...)
}

// selectSupported returns the strongest disjoint candidates that support a split. Together they
// leave the parent at least as many clients as any one of them has.
func selectSupported(candidates []candidate, config grouping.Config) []candidate {
	var selected []candidate
	isTaken := map[int]bool{}
	for _, c := range candidates {
		inside := c.listSide(true)
		if len(selected) < maxSplitsPerSearch && c.evidence.supportsSplit(config) && len(isTaken)+len(inside) <= c.outside.count &&
			!slices.ContainsFunc(inside, func(index int) bool { return isTaken[index] }) {
			selected = append(selected, c)
			for _, index := range inside {
				isTaken[index] = true
			}
		}
	}
	return selected
}

func (r *round) canAddGroup() bool { return len(r.pool.ListGroups()) < r.config.MaxGroups }

// retainClosePairs protects the members that resemble another far more than chance allows. A
// dialect that is too rare for one sample then accumulates over successive ones.
func retainClosePairs(c *cohort) {
	threshold := retainedAffinity * max(grouping.ComputeMedian(c.affinities), 1)
	for rank, index := range sortIndexes(c.affinities) {
		isInTopShare := float64(rank) >= (1-maxRetainedShare)*float64(len(c.members))
		c.members[index].isRetained = isInTopShare && c.affinities[index] > threshold
	}
}

// isNewCommunity rejects a candidate that consists of misassigned clients of a third group. The
// parent's boundaries are then refitted.
func (r *round) isNewCommunity(parent *grouping.Seed, found *candidate, child *grouping.Estimate) bool {
	others := []*grouping.Seed{r.pool.FindNearestGroup(child.Centroid, func(*grouping.Seed) bool { return true })}
	if boundaries := parent.GetState().Boundaries; len(boundaries) > 0 {
		others = append(others, r.pool.GetSeed(boundaries[0].Neighbor))
	}
	for _, other := range slices.Compact(others) {
		if other == nil || other == parent || len(r.getSample(other.ID).members) < min(found.inside.count, quickTestClients) {
			continue
		}
		if result := r.compareWithGroup(found.listMembers(), other); result == nil || !result.evidence.supportsKeeping(r.config) {
			r.getSample(parent.ID).pair.isSet = false
			return false
		}
	}
	return true
}

func (c *candidate) listMembers() []*member {
	var members []*member
	for _, index := range c.listSide(true) {
		members = append(members, c.cohort.members[index])
	}
	return members
}

func (r *round) compareWithGroup(members []*member, group *grouping.Seed) *candidate {
	limit := min(confirmationClients, r.getCohortLimit()/2)
	members = members[:min(len(members), limit)]
	others := slices.DeleteFunc(slices.Clone(r.getSample(group.ID).getLatest(limit)), func(m *member) bool {
		return slices.Contains(members, m)
	})
	return r.comparePair(members, others, false)
}

// searchNewcomers looks for a community among the latest new clients of all groups. Its clients
// may be spread over several groups, and too few in each to make that group's search due.
func (r *round) searchNewcomers() {
	arrivalCount := r.newcomerCount - r.newcomerSearch.arrivalCount
	isDue := arrivalCount >= newcomerSearchArrivals ||
		arrivalCount >= minReviewArrivals && r.reviewCount-r.newcomerSearch.reviewCount >= newcomerSearchInterval
	if !isDue || !r.canAddGroup() {
		return
	}
	r.newcomerSearch = reviewMark{arrivalCount: r.newcomerCount, reviewCount: r.reviewCount}
	r.reassignMembers(r.pool, r.newcomers)
	members := slices.Clone(r.newcomers)
	if len(members) < 2*r.config.MinGroupClients {
		return
	}
	residuals := decodeSignatures(members)
	for index, m := range members {
		tensor.Axpy(-1, r.pool.GetSeed(m.group).GetCentroid(), residuals[index])
	}
	candidates := r.buildCohort(members, residuals).searchCandidates(len(members), r.config)
	// Residuals from different centroids blur a community, so these are only proposals.
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
		return c.inside.count < r.config.MinGroupClients || !c.evidence.supportsKeeping(r.config) || c.evidence.ValleyRatio >= 1 || c.evidence.SelectionRatio < 1
	})
	for _, proposal := range candidates[:min(len(candidates), maxConfirmations)] {
		estimate := proposal.cohort.estimateSide(proposal.labels, true)
		parent := r.pool.FindNearestGroup(estimate.Centroid, func(*grouping.Seed) bool { return true })
		if parent.Pinned || r.isChanged[parent.ID] || !r.fitsBetterTogether(proposal.listMembers(), estimate) {
			continue
		}
		found := r.compareWithGroup(proposal.listMembers(), parent)
		if found == nil || found.inside.count > found.outside.count || !found.evidence.supportsSplit(r.config) {
			continue
		}
		if found.evidence.isSeparatedBy(newcomerSeparationMultiple * r.config.SplitSeparation) {
			r.addSplits(makeSplit(parent, found))
			return
		}
		r.getSample(parent.ID).search.isSet = false
	}
}

// fitsBetterTogether reports whether nearly all members are closer to the centroid of the others
// than to their groups'. Clients of different communities that merely share a topic are not.
func (r *round) fitsBetterTogether(members []*member, together *grouping.Estimate) bool {
	const minShare = 0.8
	count := 0
	for index, signature := range decodeSignatures(members) {
		squaredDistance := max(float64(tensor.SquaredDistance(signature, together.Centroid)), minVariance)
		// The member has the share Noise / squaredDistance in the mean; leaving it out scales the distance.
		remainder := max(1-together.Noise/squaredDistance, 0.5)
		group := r.pool.GetSeed(members[index].group)
		groupDistance := float64(tensor.SquaredDistance(signature, group.GetCentroid())) - group.GetState().CentroidNoise
		if squaredDistance/(remainder*remainder)-together.Noise/remainder < groupDistance {
			count++
		}
	}
	return float64(count) >= minShare*float64(len(members))
}

func makeSplit(parent *grouping.Seed, found *candidate) grouping.Intent {
	insideCount, outsideCount := float64(found.inside.count), float64(found.outside.count)
	return grouping.Intent{
		Type: api.EventSplit, Group: parent.ID, Revision: parent.GetState().Revision,
		Evidence:      encodeEvidence(found.evidence),
		Fits:          []*grouping.Fit{found.makeFit(parent.ID, insideCount/outsideCount)},
		ChildEstimate: found.cohort.estimateSide(found.labels, true),
		ChildShare:    insideCount / (insideCount + outsideCount),
	}
}

func (r *round) addSplits(splits ...grouping.Intent) {
	for _, intent := range splits {
		r.intents = append(r.intents, intent)
		r.isChanged[intent.Group] = true
	}
}

// ForceSplit returns the best split of the group that passes the tests, or else halves the group.
// Unless the operator pins the child, a later review may merge it again.
func (r *Reviewer) ForceSplit(pool *grouping.Pool, id uint64) (grouping.Intent, error) {
	group := pool.GetSeed(id)
	if group == nil || group.Spare {
		return grouping.Intent{}, fmt.Errorf("group %d is not live", id)
	}
	sample, _ := r.newRound(pool).refreshSample(group)
	if len(sample.members) < 2*minSideClients {
		return grouping.Intent{}, fmt.Errorf("group %d has %d sampled clients; a split needs at least %d", id, len(sample.members), 2*minSideClients)
	}
	c := newCohort(slices.Clone(sample.members), decodeSignatures(sample.members))
	var found candidate
	if candidates := selectSupported(c.searchCandidates(len(c.members), pool.GetConfig()), pool.GetConfig()); len(candidates) > 0 {
		found = candidates[0]
	} else if group.GetState().Composite {
		// Both halves would follow the one cluster that the sample shows, and the others would have no group.
		return grouping.Intent{}, fmt.Errorf("the %d sampled clients of group %d do not yet cover the groups that were merged into it", len(c.members), id)
	} else {
		found.partition = c.newPartition(c.bisectClients(r.random.IntN(len(c.members))))
		found.evidence = found.measureEvidence(len(c.members), 0)
	}
	if !found.isSeparated() {
		return grouping.Intent{}, fmt.Errorf("the %d sampled clients of group %d have no direction along which to split", len(c.members), id)
	}
	intent := makeSplit(group, &found)
	intent.Estimate = c.estimateSide(found.labels, false)
	return intent, nil
}
