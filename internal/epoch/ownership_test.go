package epoch

import (
	"slices"
	"testing"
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
