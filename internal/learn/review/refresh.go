package review

import (
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// A member's group is that of its report, which the seeds may have outdated since. Before a test it competes again: once against
// all seeds, and from then on only against those that can have won it since. So the work for a member follows the changes of the pool.

// applyEvents lets the members of the groups that were split, merged or removed, and of replaced spares, compete again.
func (r *round) applyEvents() {
	var changedGroups []*grouping.Seed
	for _, group := range r.liveGroups {
		sample := r.getSample(group.ID)
		if revision := group.GetState().Revision + 1; revision != sample.revision {
			sample.revision, sample.changedAt = revision, r.reviewCount
			sample.search, sample.pair, sample.splitNeighborRevisions = testRecord{}, testRecord{}, nil
			changedGroups = append(changedGroups, group)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		switch sample, group := r.groups[id], r.pool.GetSeed(id); {
		case group == nil:
			r.reassignMembers(r.pool, sample.members)
			delete(r.groups, id)
		case slices.Contains(changedGroups, group):
			r.refreshSample(group)
		default:
			sample.rescheduleOutdatedSplit(r.pool)
			hasLiveWinner := func(m *member) bool { return m.spare == 0 || r.pool.GetSeed(m.spare) != nil }
			r.reassignMembers(r.pool, slices.DeleteFunc(slices.Clone(sample.members), hasLiveWinner))
		}
	}
}

// refreshSample lets the group's members compete again, and returns its sample. The pool is constant during a review, so
// it does that once. Otherwise each failed test of a redundant group would repeat it for the largest group.
func (r *round) refreshSample(group *grouping.Seed) *groupSample {
	sample := r.getSample(group.ID)
	if sample.refreshedAt == r.reviewCount {
		return sample
	}
	contenders := r.newContenderPool(group)
	for _, m := range slices.Clone(sample.members) {
		if r.members[m.client] != m {
			continue
		}
		var outcome grouping.Outcome
		if m.hasCompeted && contenders != r.pool {
			outcome = r.competeMember(contenders, m)
			r.work += float64(r.signatureSize * len(contenders.ListSeeds()))
		}
		if outcome.Group != group.ID {
			outcome = r.competeMember(r.pool, m)
			r.work += float64(r.signatureSize * len(r.pool.ListSeeds()))
		}
		r.assignMember(m, outcome)
		m.hasCompeted = true
	}
	sample.refreshedAt = r.reviewCount
	return sample
}

// newContenderPool returns the seeds that can have won a member of group since its last refresh: the related groups, those that
// were created, split or merged since, and the seeds that no test has confirmed, which move quickly.
func (r *round) newContenderPool(group *grouping.Seed) *grouping.Pool {
	seeds, refreshedAt := append(r.listRelatedGroups(r.rankNeighbors(group)), group), r.getSample(group.ID).refreshedAt
	for _, seed := range r.pool.ListSeeds() {
		if seed.Spare || seed.GetState().ConfirmedClients == 0 || r.getSample(seed.ID).changedAt > refreshedAt {
			seeds = append(seeds, seed)
		}
	}
	if seeds = sortSeeds(seeds); 2*len(seeds) > len(r.pool.ListSeeds()) {
		return r.pool
	}
	return grouping.NewPool(r.config, seeds)
}
