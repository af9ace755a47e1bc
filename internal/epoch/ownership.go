package epoch

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger"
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

// assignOwners spreads the groups and the spares separately, because a spare has no model.
func (e *sealedEpoch) assignOwners(owners []uint64) map[uint64][]uint64 {
	assigned := assignSeeds(listGroups(e.view), owners)
	for owner, seeds := range assignSeeds(listSeeds(e.view, true), owners) {
		assigned[owner] = append(assigned[owner], seeds...)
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
