package epoch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// limitGroupCount returns pool with max_groups lowered to maxCount, so that a split replaces a weaker group.
// It stays at least the group count, since the reviewer replaces no group above it.
func limitGroupCount(pool *grouping.Pool, maxCount int) *grouping.Pool {
	config := pool.GetConfig()
	if maxCount = max(maxCount, len(pool.ListGroups())); maxCount >= config.MaxGroups {
		return pool
	}
	config.MaxGroups = maxCount
	return grouping.NewPool(config, pool.ListSeeds())
}

// retireExcessGroup returns the intent to fold the smallest group into its nearest other, if state has over maxCount groups.
// A retirement destroys a model, and frees its blobs only some epochs later. So the disks are measured again before the next one.
func retireExcessGroup(state *engine.State, maxCount int) []grouping.Intent {
	groups := slices.Clone(state.Pool.ListGroups())
	if len(groups) <= maxCount {
		return nil
	}
	slices.SortStableFunc(groups, func(left, right *grouping.Seed) int {
		return cmp.Compare(left.GetSize(), right.GetSize())
	})
	for index, group := range groups {
		successor := state.Pool.FindNearestGroup(group.GetCentroid(), func(other *grouping.Seed) bool {
			return slices.Contains(groups[index+1:], other) && !other.Pinned && state.CheckFold(group.ID, other.ID) == nil
		})
		if successor != nil && !group.Pinned {
			evidence := fmt.Appendf(nil, `{"reason":"the disks are too small","group_count":%d,"threshold":%d}`, len(groups), maxCount)
			return []grouping.Intent{{Type: api.EventRetire, Group: group.ID, Successor: successor.ID, Evidence: evidence}}
		}
	}
	return nil
}
