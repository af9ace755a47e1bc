package grouping

import "testing"

const dialectID, regionID = 1, 2

// newTransitionPool returns a region of 1,000 former clients at (1, 0), and a dialect of 40 at (0, 1).
// A group is anchored if none of its clients has migrated.
func newTransitionPool(config Config, regionMigratedCount, dialectMigratedCount uint64) *Pool {
	inheritSeed := func(id, formerCount, migratedCount uint64, centroid ...float32) *Seed {
		former := newRandomSeed(id, 8, 0, 0)
		former.state.Support = float64(formerCount)
		seed := NewInheritedSeed(former, formerCount, config, len(centroid), 0)
		seed.Centroid, seed.state.Transition.MigratedClientCount = centroid, migratedCount
		seed.state.Transition.Anchored = migratedCount == 0
		return seed
	}
	return NewPool(config, []*Seed{inheritSeed(regionID, 1000, regionMigratedCount, 1, 0), inheritSeed(dialectID, 40, dialectMigratedCount, 0, 1)})
}

func TestAssignClientInEachStageOfATransition(t *testing.T) {
	for _, test := range []struct {
		name                                                   string
		regionMigratedCount, dialectMigratedCount, formerGroup uint64
		signature                                              []float32
		expected                                               Outcome
	}{
		{"an anchored group keeps its former client", 96, 0, dialectID, []float32{1, 0}, Outcome{Group: dialectID, Winner: dialectID}},
		{"an anchored group is neither winner nor rival", 96, 0, regionID, []float32{0, 1}, Outcome{Group: regionID, Winner: regionID}},
		{"the largest anchored group serves a new client, and is not pulled", 0, 0, 0, []float32{0, 1}, Outcome{Group: regionID}},
		{"signatures decide between groups that are not anchored", 96, 30, regionID, []float32{0, 1}, Outcome{Group: dialectID, Winner: dialectID, Rival: regionID}},
	} {
		pool := newTransitionPool(DefaultConfig(), test.regionMigratedCount, test.dialectMigratedCount)
		actual := pool.AssignClient(test.signature, test.formerGroup)
		if actual.SquaredDistance = 0; actual != test.expected {
			t.Errorf("%s: the outcome is %+v, expected %+v", test.name, actual, test.expected)
		}
	}
}

func TestTransitionEndsAtTransitionShare(t *testing.T) {
	config := DefaultConfig()
	for share, expected := range map[float64]bool{0.75: true, 0.5: false, 0: false} {
		config.TransitionShare = share
		if pool := newTransitionPool(config, 749, 0); pool.IsInTransition(pool.GetSeed(regionID)) != expected {
			t.Errorf("IsInTransition is not %t with 749 of 1,000 clients and transition_share %g", expected, share)
		}
	}
}

func TestOnlyATransitionWithAMigratedMajorityExpires(t *testing.T) {
	config := DefaultConfig()
	for migratedCount, expectedDays := range map[uint64]int{40: 0, 60: 31} {
		seed := NewInheritedSeed(NewInitialSeeds(config, 2, 1)[0], 100, config, 2, 0)
		seed.state.Transition.Anchored, seed.state.Transition.MigratedClientCount = false, migratedCount
		pool, updates, endedAfterDays := NewPool(config, []*Seed{seed}), make([]Update, 32), 0
		for index := range updates {
			updates[index].Client, updates[index].Group = ClientKey{byte(index)}, seed.ID
		}
		// The time counts from day 1, and one day between epochs counts as an outage.
		for day := 1; day < 100 && endedAfterDays == 0; day++ {
			pool = NewPool(config, []*Seed{pool.PlanEpoch(updates, float64(day*24*3600)).AdvanceSeed(seed.ID, nil)})
			if !pool.IsInTransition(pool.GetSeed(seed.ID)) {
				endedAfterDays = day
			}
		}
		if endedAfterDays != expectedDays {
			t.Errorf("with %d of 100 migrated clients the transition ends on day %d, expected %d", migratedCount, endedAfterDays, expectedDays)
		}
	}
}
