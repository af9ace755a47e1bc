package grouping

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func getSupportFactor(group uint64) float64 { return float64(group) }

func TestSizesEqualTheFadedCountsOfTheClientsLastUpdates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool, now := newTestPool([]float32{1, 0}, []float32{0, 1}, []float32{-1, 0}), 0.0
		lastGroups, lastTimes := map[byte]uint64{}, map[byte]float64{}
		for range rapid.IntRange(1, 20).Draw(t, "epoch count") {
			var updates []Update
			for _, client := range rapid.SliceOfN(rapid.ByteRange(0, 9), 1, 8).Draw(t, "clients") {
				update := Update{Client: ClientKey{client}, PreviousGroup: lastGroups[client], Balance: rapid.Uint32Range(1, BalanceOne).Draw(t, "balance")}
				update.Group = rapid.SampledFrom(pool.ListGroups()).Draw(t, "group").ID
				update.GapSeconds = new(ComputeGap(uint64(1000*lastTimes[client]), uint64(1000*now), lastGroups[client] == 0))
				updates, lastGroups[client], lastTimes[client] = append(updates, update), update.Group, now
			}
			now += float64(rapid.IntRange(0, 1e6).Draw(t, "seconds"))
			plan, seeds := pool.BeginClientCounts(updates, 0, getSupportFactor).PlanEpoch(updates, now), []*Seed{}
			for _, seed := range pool.ListSeeds() {
				seeds = append(seeds, plan.AdvanceSeed(seed.ID, nil))
			}
			pool = NewPool(pool.config, seeds)
			if groups := pool.ListGroups(); len(groups) > 1 && rapid.IntRange(0, 5).Draw(t, "fold") == 0 {
				eventType := rapid.SampledFrom([]api.EventType{api.EventMerge, api.EventRetire}).Draw(t, "type")
				pool, _, _ = pool.ApplyIntent(Intent{Type: eventType, Group: groups[0].ID, Successor: groups[1].ID}, 9, now)
				for client, group := range lastGroups {
					if group == groups[0].ID {
						lastGroups[client] = groups[1].ID
					}
				}
			}
			expected := map[uint64]float64{}
			for client, group := range lastGroups {
				expected[group] += math.Exp2(-(now - lastTimes[client]) / pool.config.RetireAfterSeconds)
			}
			for _, group := range pool.ListGroups() {
				if math.Abs(group.GetSize()-expected[group.ID]) > 1e-9 {
					t.Fatalf("group %d has the size %v; expected %v", group.ID, group.GetSize(), expected[group.ID])
				}
			}
		}
	})
}

func TestStoredGroupWithoutACountBeginsWithItsShareOfTheSupport(t *testing.T) {
	pool := newTestPool([]float32{1, 0}, []float32{0, 1})
	pool.GetSeed(1).state.Support, pool.GetSeed(2).state.Support = 3, 1
	checkClose(t, "the size without gaps", pool.BeginClientCounts([]Update{{}}, 100, getSupportFactor).GetSeed(1).GetSize(), 3)
	pool = pool.BeginClientCounts([]Update{{GapSeconds: new(uint32)}}, 100, getSupportFactor)
	checkClose(t, "the size with gaps", pool.GetSeed(1).GetSize(), 60)
}

func TestRestoredClientsCountOnceThroughASplitAMergeAndItsUndoing(t *testing.T) {
	pool := newTestPool([]float32{1, 0}, []float32{0, 1})
	for _, group := range pool.ListGroups() {
		group.state.ClientCount = new(8.0)
		pool = pool.RestartClientCount(group)
	}
	sendFirstUpdates := func(group uint64, count int) {
		update := Update{Outcome: Outcome{Group: group}, Balance: BalanceOne, GapSeconds: new(ComputeGap(0, 0, true))}
		plan, seeds := pool.PlanEpoch(slices.Repeat([]Update{update}, count), 0), []*Seed{}
		for _, seed := range pool.ListSeeds() {
			seeds = append(seeds, plan.AdvanceSeed(seed.ID, nil))
		}
		pool = NewPool(pool.config, seeds)
	}
	successor, folded := pool.GetSeed(1).Clone(), pool.GetSeed(2).Clone()
	pool, _, _ = pool.ApplyIntent(Intent{Type: api.EventMerge, Group: 2, Successor: 1}, 3, 0)
	pool = pool.RestoreGroup(folded, successor, 3)
	child := &SeedState{}
	child.inheritClients(pool.GetSeed(3).state, 0.25)
	sendFirstUpdates(1, 10)
	sendFirstUpdates(3, 6)
	if sizes := []float64{pool.GetSeed(1).GetSize(), pool.GetSeed(3).GetSize(), child.RestoredClientCount}; !slices.Equal(sizes, []float64{10, 6, 2}) {
		t.Errorf("the two sizes and the child's restored clients are %v, expected 10, 6 and 2", sizes)
	}
}

func TestEachFormerClientMigratesOnceAfterABackupOfAnotherPast(t *testing.T) {
	const formerCount, migratedCount, newCount = 60, 10, 200
	pool := newTestPool([]float32{1, 0})
	state := pool.GetSeed(1).state
	state.Transition = &Transition{FormerClientCount: formerCount, MigratedClientCount: migratedCount, Anchored: true}
	state.ClientCount, state.InheritedClientCount = new(float64(formerCount+newCount)), formerCount-migratedCount
	update := Update{Outcome: Outcome{Group: 1}, Balance: BalanceOne, GapSeconds: new(ComputeGap(0, 0, true))}
	updates := slices.Repeat([]Update{update}, formerCount+newCount)
	for index := range formerCount {
		updates[index].FormerGroup = 1
	}
	next := pool.RestartClientCount(pool.GetSeed(1)).PlanEpoch(updates, 0).AdvanceSeed(1, nil)
	count := next.state.Transition.MigratedClientCount
	require.True(xfail.Mark(t), count == formerCount && next.GetSize() == formerCount+newCount,
		"%d of %v clients have migrated, expected %d of %d", count, next.GetSize(), formerCount, formerCount+newCount)
}
