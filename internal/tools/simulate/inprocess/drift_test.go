package inprocess

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// moveDevices gives the first count devices of source the data of target.
func moveDevices(source, target *fleetCommunity, count int) {
	for _, device := range source.devices[:count] {
		device.community, target.devices = target, append(target.devices, device)
	}
	source.devices = source.devices[count:]
	moveOptima(make([]float32, fleetParameterCount), target)
}

func TestCommunityThatDriftsAsAWholeKeepsItsGroup(t *testing.T) {
	for _, returningCount := range []int{1, 3, 6, 12} {
		t.Run(fmt.Sprintf("%d clients an epoch", returningCount), func(t *testing.T) {
			t.Parallel()
			f := newDecidingFleet(t)
			other, community := f.addCommunity(f.drawPoint(nil, 1), 60, 60), f.addCommunity(f.drawPoint(nil, 1), 40, 40)
			f.trainUntilGrouped(other, community)
			f.runRounds(4, 6, other, community)
			group, eventCount := f.findGroup(community), len(f.backend.events)
			moveOptima(f.drawPoint(nil, 0.4), community)
			for devices := range slices.Chunk(slices.Repeat(community.devices, 3), returningCount) {
				for _, device := range append(slices.Clone(devices), other.devices[f.random.IntN(len(other.devices))]) {
					require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
				}
				f.flushEpoch(1)
			}
			require.True(t, f.findGroup(community) == group && len(f.backend.events) == eventCount,
				"the community of group %d is in group %d after the events %+v", group, f.findGroup(community), f.backend.events[eventCount:])
		})
	}
}

func TestClientsThatDriftApartAreSplitOnceTheOthersReport(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 60, 60)
	dialect := f.addCommunity(slices.Clone(language.optimum), 20, 20)
	f.runRounds(12, 6, language, dialect)
	require.True(t, len(f.backend.state.Groups) == 1, "one community has %d groups", len(f.backend.state.Groups))
	moveOptima(f.drawPoint(nil, dialectDistance), dialect)
	f.runRounds(2, 2, dialect)
	f.runRounds(1, 2, language)
	require.True(t, f.findGroup(dialect) != f.findGroup(language), "the dialect has no group")
}

func TestCommunityThatDriftsOverDaysKeepsItsGroup(t *testing.T) {
	for _, distance := range []float64{dialectDistance, 3} {
		t.Run(fmt.Sprintf("distance %v", distance), func(t *testing.T) {
			t.Parallel()
			f := newDecidingFleet(t)
			other, community := f.addCommunity(f.drawPoint(nil, 1), 60, 60), f.addCommunity(f.drawPoint(nil, 1), 40, 40)
			f.trainUntilGrouped(other, community)
			f.runRounds(4, 6, other, community)
			group, drifted := f.findGroup(community), &fleetCommunity{optimum: f.drawPoint(community.optimum, distance)}
			oldestVersion := f.backend.state.Version
			for len(community.devices) > 0 {
				for _, device := range community.devices[:8] {
					device.community, drifted.devices = drifted, append(drifted.devices, device)
				}
				community.devices = community.devices[8:]
				moveOptima(make([]float32, fleetParameterCount), drifted)
				f.runRounds(4, 6, other, community, drifted)
			}
			checkpoints := f.backend.state.Groups[f.findGroup(drifted)].Checkpoints
			require.True(t, f.measureServedDistance(drifted) < 0.15, "its model is at the distance %.2f", f.measureServedDistance(drifted))
			require.True(xfail.Mark(t), f.findGroup(drifted) == group && checkpoints[0].Version <= oldestVersion,
				"the community of group %d is in group %d of %d", group, f.findGroup(drifted), len(f.backend.state.Groups))
		})
	}
}

func TestLargeCommunityThatDriftsAsAWholeKeepsItsGroup(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 80, 80)
	f.trainUntilGrouped(community)
	group := f.findGroup(community)
	moveOptima(f.drawPoint(nil, dialectDistance), community)
	for devices := range slices.Chunk(slices.Repeat(community.devices, 4), 10) {
		for _, device := range devices {
			require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
		}
		f.flushEpoch(1)
	}
	require.True(t, f.measureServedDistance(community) < 0.15, "its model is at the distance %.2f", f.measureServedDistance(community))
	require.True(xfail.Mark(t), f.findGroup(community) == group, "the community of group %d is in group %d", group, f.findGroup(community))
}

func TestDialectWhoseSplitWaitsDoesNotTrainItsIdleLanguage(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 120, 120)
	dialect := f.addCommunity(slices.Clone(language.optimum), 20, 20)
	f.runRounds(12, 6, language, dialect)
	formerDistance := f.measureServedDistance(language)
	moveOptima(f.drawPoint(nil, dialectDistance), dialect)
	f.runRounds(42, 1.0/3, dialect)
	distance := f.measureServedDistance(language)
	require.True(t, distance < formerDistance+0.1,
		"the distance of the language's model rose from %.2f to %.2f", formerDistance, distance)
}

// In a small group, each changed client can send one update before the split.
func TestNewDialectDoesNotTrainItsIdleLanguage(t *testing.T) {
	for _, test := range []struct {
		totalCount, clientCount, clientsPerEpoch int
		maxDistance                              float64
	}{
		{140, 20, 10, 0.13}, {140, 20, 3, 0.13}, {140, 60, 4, 0.13}, {140, 90, 6, 0.13},
		{40, 30, 4, 0.13}, {40, 34, 2, 0.13}, {20, 10, 2, 0.13}, {20, 10, 10, 0.13}, {24, 18, 2, 0.2},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f := newDecidingFleet(t)
			language := f.addCommunity(f.drawPoint(nil, 1), test.totalCount, test.totalCount)
			f.runRounds(12, 6, language)
			require.True(t, len(f.backend.state.Groups) == 1, "one community has %d groups", len(f.backend.state.Groups))
			dialect, formerDistance := &fleetCommunity{optimum: f.drawPoint(language.optimum, 0.6)}, f.measureServedDistance(language)
			moveDevices(language, dialect, test.clientCount)
			for devices := range slices.Chunk(slices.Repeat(dialect.devices, 4), test.clientsPerEpoch) {
				for _, device := range devices {
					require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
				}
				f.flushEpoch(0.2)
				distance := f.measureServedDistance(language)
				require.True(t, distance < test.maxDistance,
					"the distance of the language's model rose from %.2f to %.2f", formerDistance, distance)
			}
			f.runRounds(1, 2, language)
			require.True(t, f.findGroup(dialect) != f.findGroup(language), "the dialect has no group")
		})
	}
}

func TestFrequentClientsOfANewDialectDoNotProlongTheWaitOfItsSplit(t *testing.T) {
	for _, frequentCount := range []int{2, 4, 5, 7} {
		t.Run(fmt.Sprint(frequentCount), func(t *testing.T) {
			t.Parallel()
			f := newDecidingFleet(t)
			language := f.addCommunity(f.drawPoint(nil, 1), 40, 40)
			f.runRounds(12, 6, language)
			dialect := &fleetCommunity{optimum: f.drawPoint(language.optimum, 0.6)}
			moveDevices(language, dialect, 16)
			batches := slices.Collect(slices.Chunk(dialect.devices, 4))
			for range 40 {
				batches = append(batches, dialect.devices[:frequentCount])
			}
			for _, devices := range batches {
				for _, device := range devices {
					require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
				}
				f.flushEpoch(1.0 / 3)
				distance := f.measureServedDistance(language)
				require.True(t, distance < 0.2, "the distance of the language's model is %.2f", distance)
			}
		})
	}
}

// runSharedDrift moves a language and two dialects for five days, by dailyDistance a day. The dialects report only at night.
// It returns their groups before that, and after each day's drift.
func runSharedDrift(t *testing.T, dailyDistance float64) (groups [][]uint64) {
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 120, 120)
	all := []*fleetCommunity{language}
	for range 2 {
		all = append(all, f.addCommunity(f.drawPoint(language.optimum, dialectDistance), 30, 30))
	}
	f.trainUntilGrouped(all...)
	f.runRounds(4, 6, all...)
	groups, shift := append(groups, f.listGroups(all)), f.drawPoint(nil, dailyDistance/4)
	for range 5 {
		for range 3 {
			moveOptima(shift, all...)
			f.runRounds(1, 6, language)
		}
		moveOptima(shift, all...)
		groups = append(groups, f.listGroups(all))
		f.runRounds(2, 3, all...)
	}
	return groups
}

func TestSharedDriftMovesNoDialectToAnotherGroup(t *testing.T) {
	t.Parallel()
	groups := runSharedDrift(t, dialectDistance)
	require.True(t, len(slices.CompactFunc(slices.Clone(groups), slices.Equal)) == 1, "the groups of each day are %v", groups)
}

func TestFastSharedDriftMovesNoDialectToAnotherGroup(t *testing.T) {
	t.Parallel()
	groups := runSharedDrift(t, 2*dialectDistance)
	require.True(xfail.Mark(t), len(slices.CompactFunc(slices.Clone(groups), slices.Equal)) == 1, "the groups of each day are %v", groups)
}
