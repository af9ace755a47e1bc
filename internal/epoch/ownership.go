package epoch

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/storage/placement"
)

// assignSeeds returns the seeds of each owner, in the order of seeds. Only the previous owner of a group has its
// vectors in its cache, so a seed should keep its owner when the leader, the other seeds or the other owners change.
// This is rendezvous hashing with bounded loads: each seed takes the first owner in its own order that is not full.
func assignSeeds(seeds, owners []uint64) map[uint64][]uint64 {
	assigned, capacity := map[uint64][]uint64{}, (len(seeds)+len(owners)-1)/len(owners)
	candidates := slices.Clone(owners)
	for _, seed := range seeds {
		owner := placement.RankNodes(seed, candidates)[0]
		if assigned[owner] = append(assigned[owner], seed); len(assigned[owner]) == capacity {
			candidates = slices.DeleteFunc(candidates, func(node uint64) bool { return node == owner })
		}
	}
	return assigned
}

// assignGroups returns the groups of each owner. The busiest groups step in every epoch, with a dense sum from each worker,
// and an owner of two would be the last of each epoch. So with SpreadsBusiestGroups each owner gets one of them.
func assignGroups(view *ledger.View, assignment *epochpb.Assignment) map[uint64][]uint64 {
	groups, owners := listGroups(view), assignment.GetOwners()
	if !assignment.SpreadsBusiestGroups {
		return assignSeeds(groups, owners)
	}
	ranked := slices.SortedStableFunc(slices.Values(groups), func(left, right uint64) int {
		return cmp.Compare(view.FindSeed(right).AppliedUpdateCount, view.FindSeed(left).AppliedUpdateCount)
	})
	// The order of the IDs keeps a change of the ranks from moving other groups.
	busiest := slices.Sorted(slices.Values(ranked[:min(len(owners), len(ranked))]))
	isBusiest := func(group uint64) bool { return slices.Contains(busiest, group) }
	return addSeeds(assignSeeds(busiest, owners), slices.DeleteFunc(groups, isBusiest), owners)
}

// assignOwners spreads the groups and the spares separately, because a spare has no model.
func (e *sealedEpoch) assignOwners(assignment *epochpb.Assignment) map[uint64][]uint64 {
	return addSeeds(assignGroups(e.view, assignment), listSeeds(e.view, true), assignment.Owners)
}

// addSeeds appends the result of assignSeeds to assigned, and returns that.
func addSeeds(assigned map[uint64][]uint64, seeds, owners []uint64) map[uint64][]uint64 {
	for owner, added := range assignSeeds(seeds, owners) {
		assigned[owner] = append(assigned[owner], added...)
	}
	return assigned
}

func listGroups(view *ledger.View) []uint64 { return listSeeds(view, false) }

func listSeeds(view *ledger.View, isSpare bool) (ids []uint64) {
	for _, seed := range view.Catalog.Seeds {
		if seed.Spare == isSpare {
			ids = append(ids, seed.Id)
		}
	}
	return ids
}
