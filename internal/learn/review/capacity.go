package review

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// mergeOption is the neighbor against which a group had the least loss gain in its last test.
type mergeOption struct {
	group, successor uint64
	evidence
}

func findMergeOption(group uint64, comparisons []comparison) *mergeOption {
	if len(comparisons) == 0 {
		return nil
	}
	weakest := slices.MinFunc(comparisons, func(a, b comparison) int { return cmp.Compare(a.PredictedLossGain, b.PredictedLossGain) })
	return &mergeOption{group, weakest.neighbor.ID, weakest.evidence}
}

func (r *round) canAddGroup() bool {
	return len(r.liveGroups)-len(r.isRemoved)+len(r.splits) < r.config.MaxGroups
}

// reserveGroup reports whether parent may get a child with lossGain. At or above max_groups it merges the group with the least
// loss gain, if that is less than mergeCostShare of lossGain, so that weak groups cannot exclude a distinct community.
func (r *round) reserveGroup(parent *grouping.Seed, lossGain float64) bool {
	if r.canAddGroup() {
		return true
	}
	isAvailable := func(id uint64) bool {
		seed := r.pool.GetSeed(id)
		return seed != nil && !seed.Pinned && !r.pool.IsInTransition(seed) && !r.isChanged[id]
	}
	cost := mergeCostShare * lossGain
	weakest := mergeOption{evidence: evidence{PredictedLossGain: cost}}
	for _, group := range r.pool.ListGroups() {
		option := r.getSample(group.ID).mergeOption
		if option != nil && option.PredictedLossGain < weakest.PredictedLossGain &&
			group != parent && isAvailable(group.ID) && isAvailable(option.successor) &&
			r.canFold(group.ID, option.successor) && r.canMerge(group, r.pool.GetSeed(option.successor), cost) {
			weakest = *option
		}
	}
	if weakest.group == 0 {
		return false
	}
	weakest.Cost = cost
	r.mergeGroup(r.pool.GetSeed(weakest.group), r.pool.GetSeed(weakest.successor), weakest.evidence)
	return true
}
