package epoch

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
)

func TestOwnersAreBalancedAndMostlyKeepTheirSeeds(t *testing.T) {
	var seeds []uint64
	for seed := range uint64(50) {
		seeds = append(seeds, seed+1)
	}
	owners := seeds[:12]
	before := assignSeeds(seeds, owners)
	for name, after := range map[string]map[uint64][]uint64{
		"an owner is lost":   assignSeeds(seeds, owners[1:]),
		"a seed is replaced": assignSeeds(append(slices.Clone(seeds[1:]), 51), owners),
	} {
		assignedCount, keptCount := 0, 0
		for owner, assigned := range after {
			if assignedCount += len(assigned); len(assigned) > 5 {
				t.Errorf("%s: node %d owns %d seeds, expected at most 5", name, owner, len(assigned))
			}
			for _, seed := range assigned {
				if slices.Contains(before[owner], seed) {
					keptCount++
				}
			}
		}
		if assignedCount != len(seeds) || keptCount < 40 {
			t.Errorf("%s: %d of %d seeds keep their owner, expected at least 40 of 50", name, keptCount, assignedCount)
		}
	}
}

func TestEachGroupHasOneOwnerAndNoOwnerHasTwoOfTheBusiest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		view, owners := &ledger.View{Catalog: &ledgerpb.Catalog{}}, rapid.SliceOfNDistinct(testNodes, 1, 8, rapid.ID).Draw(t, "owners")
		counts := rapid.SliceOfNDistinct(rapid.Uint64(), 1, 40, rapid.ID).Draw(t, "update counts")
		for index, count := range counts {
			view.Catalog.Seeds = append(view.Catalog.Seeds, &ledgerpb.Seed{Id: uint64(index + 1), AppliedUpdateCount: count})
		}
		minBusiestCount := slices.Sorted(slices.Values(counts))[max(0, len(counts)-len(owners))]
		var assigned []uint64
		for owner, groups := range assignGroups(view, &epochpb.Assignment{Owners: owners, SpreadsBusiestGroups: true}) {
			assigned = append(assigned, groups...)
			if busiest := slices.DeleteFunc(groups, func(group uint64) bool { return counts[group-1] < minBusiestCount }); len(busiest) > 1 {
				t.Fatalf("node %d owns the busiest groups %v", owner, busiest)
			}
		}
		if slices.Sort(assigned); !slices.Equal(assigned, listGroups(view)) {
			t.Fatalf("the owners have the groups %v, expected each of %d once", assigned, len(counts))
		}
	})
}
