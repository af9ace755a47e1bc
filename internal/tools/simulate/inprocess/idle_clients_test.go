package inprocess

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestProgressOfAGroupDoesNotDependOnIdleClients(t *testing.T) {
	t.Parallel()
	var distances []float64
	for _, idleCount := range []int{20, 1000} {
		f := newDecidingFleet(t)
		optimum := f.drawPoint(nil, 1)
		idle, active := f.addCommunity(f.drawPoint(nil, 1), idleCount, idleCount), f.addCommunity(optimum, 10, 10)
		f.trainUntilGrouped(idle)
		f.runRounds(8, 3, active)
		require.True(t, f.findGroup(active) != f.findGroup(idle), "the active community has no group beside %d idle clients", idleCount)
		distances = append(distances, f.measureServedDistance(active))
	}
	require.True(t, distances[1] < 1.25*distances[0], "beside 20 and 1000 idle clients the model is at the distances %.3f", distances)
}

func TestGroupSizesCountDistinctClients(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	// The first converges and is paced, the second has no trials and trains in every round.
	paced, unpaced := f.addCommunity(f.drawPoint(nil, 1), 60, 60), f.addCommunity(f.drawPoint(nil, 1), 25, 0)
	dialect := f.addCommunity(slices.Clone(paced.optimum), 15, 15)
	requireSizes := func(stage string, expected map[*fleetCommunity]float64) {
		t.Helper()
		fleets, totalCount := f.backend.state.DescribeFleets(f.backend.countActiveClients(), 0), 0.0
		for _, count := range expected {
			totalCount += count
		}
		for community, count := range expected {
			if actual := fleets[f.findGroup(community)].FleetShare * totalCount; math.Abs(actual-count) > 0.1*count {
				t.Errorf("%s, a group of %v clients has the share of %.1f", stage, count, actual)
			}
		}
		if group := f.backend.state.Pool.GetDefaultGroup(); group != f.findGroup(paced) {
			t.Errorf("%s, the default group is %d; expected the largest, %d", stage, group, f.findGroup(paced))
		}
	}
	f.runRounds(12, 1, paced, unpaced, dialect)
	requireSizes("after the first merges", map[*fleetCommunity]float64{paced: 75, unpaced: 25})
	f.runPacedRounds(200, 0.5, paced, unpaced, dialect)
	requireSizes("under pacing", map[*fleetCommunity]float64{paced: 75, unpaced: 25})
	moveOptima(f.drawPoint(nil, 1), dialect)
	f.runRounds(3, 1, paced, unpaced, dialect)
	requireSizes("after a split", map[*fleetCommunity]float64{paced: 60, unpaced: 25, dialect: 15})
	f.runRounds(9, 24, paced, dialect)
	require.True(t, len(f.backend.state.Groups) == 2, "the absent community has not been retired")
	requireSizes("after a retirement", map[*fleetCommunity]float64{paced: 60, dialect: 15})
}

func TestSmallCommunityBesideIdleClientsIsSplitWithinADayOfFewEpochs(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.editConfig(func(config *grouping.Config) { config.SpareSeeds = 0 })
	idle, active := f.addCommunity(f.drawPoint(nil, 1), 200, 0), f.addCommunity(f.drawPoint(nil, 1), 10, 0)
	f.trainUntilGrouped(idle)
	f.runRounds(1, 3, idle)
	f.runRounds(8, 3, active)
	require.True(t, f.findGroup(active) != f.findGroup(idle), "the community has no group")
}

func TestReturnOfARetiredCommunityLeavesItsSuccessorsSize(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	staying, returning := f.addCommunity(f.drawPoint(nil, 1), 30, 0), f.addCommunity(f.drawPoint(nil, 1), 100, 0)
	f.trainUntilGrouped(staying, returning)
	f.runRounds(9, 24, staying)
	require.True(t, len(f.backend.state.Groups) == 1, "the absent community has not been retired")
	f.runRounds(3, 1, staying, returning)
	for community, expected := range map[*fleetCommunity]float64{staying: 30, returning: 100} {
		actual := f.backend.state.Pool.GetSeed(f.findGroup(community)).GetSize()
		require.True(t, math.Abs(actual-expected) < 0.2*expected, "a group of %v clients has the size %.1f", expected, actual)
	}
}
