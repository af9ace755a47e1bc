package epoch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// groupsPerRetirement bounds the share of the groups that one review retires for space. Their blobs are freed only some epochs later.
const groupsPerRetirement = 16

// limitGroupCount returns pool with max_groups lowered to maxCount, so that a split replaces a weaker group.
func limitGroupCount(pool *grouping.Pool, maxCount int) *grouping.Pool {
	config := pool.GetConfig()
	if maxCount >= config.MaxGroups {
		return pool
	}
	config.MaxGroups = max(1, maxCount)
	return grouping.NewPool(config, pool.ListSeeds())
}

// retireExcessGroups returns intents that fold some of the least supported groups beyond maxCount into their nearest others.
func retireExcessGroups(state *engine.State, maxCount int) (intents []grouping.Intent) {
	groups := slices.Clone(state.Pool.ListGroups())
	retiredCount := min(len(groups)-maxCount, len(groups)/groupsPerRetirement+1)
	slices.SortStableFunc(groups, func(left, right *grouping.Seed) int {
		return cmp.Compare(left.GetState().Support, right.GetState().Support)
	})
	for index, group := range groups {
		if len(intents) >= retiredCount {
			break
		}
		successor := state.Pool.FindNearestGroup(group.GetCentroid(), func(other *grouping.Seed) bool {
			return slices.Contains(groups[index+1:], other) && !other.Pinned && state.CheckFold(group.ID, other.ID) == nil
		})
		if successor != nil && !group.Pinned {
			evidence := fmt.Appendf(nil, `{"reason":"the disks are too small","group_count":%d,"threshold":%d}`, len(groups), maxCount)
			intents = append(intents, grouping.Intent{Type: api.EventRetire, Group: group.ID, Successor: successor.ID, Evidence: evidence})
		}
	}
	return intents
}
