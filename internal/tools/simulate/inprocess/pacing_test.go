package inprocess

import (
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runPacedRounds lets every device ask once in each epoch, and returns the number of updates of each community.
func (f *fleet) runPacedRounds(roundCount int, roundHours float64, communities ...*fleetCommunity) []int {
	updateCounts := make([]int, len(communities))
	for range roundCount {
		var devices []*fleetDevice
		var indexes []int
		for index, community := range communities {
			for _, device := range community.devices {
				devices, indexes = append(devices, device), append(indexes, index)
			}
		}
		for _, index := range f.random.Perm(len(devices)) {
			checkIn := devices[index].CheckIn
			checkIn.AtSeconds, checkIn.Signature = f.backend.state.TaskTime+roundHours*secondsPerHour*f.random.Float64(), nil
			if answer := require.Value(f.backend.Ask(f.t.Context(), checkIn)); answer.Deferral == "" {
				updateCounts[indexes[index]]++
				require.NoError(f.t, f.backend.Upload(f.t.Context(), f.prepareUpload(devices[index])))
			} else if answer.RequiresRefresh {
				require.Value(f.backend.CheckIn(f.t.Context(), checkIn))
			}
		}
		f.flushEpoch(roundHours)
	}
	return updateCounts
}

func (f *fleet) measureServedDistance(community *fleetCommunity) float64 {
	return community.measureDistance(f.getAssignment(community.devices[0]).Parameters)
}

// startConvergedFleet returns two communities, of 60 and 20 devices, that have asked every half hour for 100 hours.
func startConvergedFleet(t *testing.T) (_ *fleet, large, small *fleetCommunity) {
	f := newDecidingFleet(t)
	large, small = f.addCommunity(f.drawPoint(nil, 1), 60, 60), f.addCommunity(f.drawPoint(nil, 1), 20, 20)
	f.trainUntilGrouped(large, small)
	f.runPacedRounds(200, 0.5, large, small)
	return f, large, small
}

func TestConvergedGroupTrainsRarelyUntilItDrifts(t *testing.T) {
	t.Parallel()
	f, large, small := startConvergedFleet(t)
	convergedCount := f.runPacedRounds(96, 0.5, large, small)[0]
	if distance := f.measureServedDistance(large); convergedCount == 0 || convergedCount > 96*60/10 || distance > 0.1 {
		t.Fatalf("the converged group took %d of %d updates, and is at the distance %.3f", convergedCount, 96*60, distance)
	}
	tensor.Axpy(1, f.drawPoint(nil, 0.5), large.optimum)
	// The group converges again on the first of these two days, and so trains rarely on the second.
	var counts [4]int
	var distances [4]float64
	for index := range counts {
		counts[index], distances[index] = f.runPacedRounds(24, 0.5, large, small)[0], f.measureServedDistance(large)
	}
	require.True(t, counts[0]+counts[1]+counts[2]+counts[3] >= 4*convergedCount && 4*max(counts[0], counts[1]) >= 10*convergedCount,
		"the drifting group took %v updates in each 12 hours, after %d in two days; expected 4 times as many, at 10 times the rate",
		counts, convergedCount)
	require.True(t, distances[1] <= 0.1 && distances[3] <= 0.05,
		"the distances after each 12 hours are %.3f, expected at most 0.1 after one day and 0.05 after two", distances)
}

func TestPacingRetiresNoGroupAndAdmitsANewCommunity(t *testing.T) {
	t.Parallel()
	f, large, small := startConvergedFleet(t)
	f.backend.options.MaxUpdatesPerSecond = 2.0 / secondsPerHour
	eventCount := len(f.backend.events)
	if counts := f.runPacedRounds(30*12, 2, large, small); len(f.backend.events) > eventCount || counts[0]+counts[1] > 30*24*2 {
		t.Fatalf("a month with %v updates had the events %+v", counts, f.backend.events[eventCount:])
	}
	f.backend.options.MaxUpdatesPerSecond = 0
	late := f.addCommunity(f.drawPoint(nil, 1), 20, 20)
	if f.runPacedRounds(96, 0.5, large, small, late); len(f.backend.state.Groups) != 3 || f.measureServedDistance(late) > 0.15 {
		t.Errorf("there are %d groups, and the new community is at the distance %.3f",
			len(f.backend.state.Groups), f.measureServedDistance(late))
	}
}

// The small community never evaluates, so it is never paced, and sends most of the updates.
func TestPacedGroupKeepsItsShareOfTheWeight(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	paced, unpaced := f.addCommunity(f.drawPoint(nil, 1), 60, 60), f.addCommunity(f.drawPoint(nil, 1), 20, 0)
	f.trainUntilGrouped(paced, unpaced)
	f.runPacedRounds(200, 0.5, paced, unpaced)
	counts := f.runPacedRounds(200, 0.5, paced, unpaced)
	described := f.backend.state.DescribeFleets(f.backend.countActiveClients(), 0)[f.findGroup(paced)]
	if counts[0] > counts[1]/2 || math.Abs(described.FleetShare-0.75) > 0.03 {
		t.Errorf("the communities sent %v updates, and the paced one is %+v; expected the share 0.75", counts, described)
	}
}

func TestDeferredClientsDecideATrial(t *testing.T) {
	t.Parallel()
	for _, deviceCount := range []int{8, 200} {
		f := newDecidingFleet(t)
		community := f.addCommunity(f.drawPoint(nil, 1), deviceCount, deviceCount)
		f.trainUntilGrouped(community)
		tensor.Axpy(1, f.drawPoint(nil, 1), community.optimum)
		f.runPacedRounds(1, 0.1, community)
		f.backend.options.Pacing = api.Pacing{MinUploadIntervalSeconds: 24 * secondsPerHour}
		distance := f.measureServedDistance(community)
		if counts := f.runPacedRounds(10, 0.1, community); counts[0] > 0 || f.measureServedDistance(community) > 0.95*distance {
			t.Errorf("%d devices sent %d updates, and their distance went from %.3f to %.3f; expected none, and a release",
				deviceCount, counts[0], distance, f.measureServedDistance(community))
		}
	}
}

func TestSmallGroupIsDeferredOnlyAfterManyUpdatesWithoutAGain(t *testing.T) {
	t.Parallel()
	for _, roundHours := range []float64{1.0 / secondsPerHour, 0.5} {
		f := newDecidingFleet(t)
		// Its initial model is the best one, so no trial finds a gain.
		community := f.addCommunity(make([]float32, fleetParameterCount), 10, 10)
		firstCount, laterCount := f.runPacedRounds(10, roundHours, community)[0], f.runPacedRounds(40, roundHours, community)[0]
		if firstCount != 100 || firstCount+laterCount >= 180 {
			t.Errorf("%d of the first 100 rounds trained, and %d of the next 400; expected all, and fewer than 80", firstCount, laterCount)
		}
	}
}
