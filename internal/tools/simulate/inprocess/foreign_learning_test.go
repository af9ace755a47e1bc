package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// newConvergedFleet returns a fleet whose only community has trained for 80 daily rounds. Its ingress measures alignments.
func newConvergedFleet(t *testing.T, deviceCount, evaluatorCount int) (*fleet, *fleetCommunity) {
	f := newFleetWithoutSmallGroups(t)
	f.backend.options.SketchDelta = slices.Clone
	community := f.addCommunity(f.drawPoint(nil, 1), deviceCount, evaluatorCount)
	f.runRounds(80, 24, community)
	requireBetterThanLocalOnly(t, f.measureError(community))
	return f, community
}

// The 7 pilot devices are too few for a split, and the centroid stays near them.
func TestFleetLearnsAfterSmallPilotWithOtherData(t *testing.T) {
	for name, evaluatorCount := range map[string]int{"loss reports": 40, "no loss reports": 0} {
		t.Run(name, func(t *testing.T) {
			f, pilot := newConvergedFleet(t, 7, evaluatorCount)
			launched := f.addCommunity(f.drawPoint(nil, 1), 40, evaluatorCount)
			f.runRounds(10, 24, pilot, launched)
			requireBetterThanLocalOnly(t, f.measureError(launched))
		})
	}
}

func TestSmallGroupWithInfrequentRoundsFollowsDrift(t *testing.T) {
	for name, evaluatorCount := range map[string]int{"loss reports": 12, "no loss reports": 0} {
		t.Run(name, func(t *testing.T) {
			f, community := newConvergedFleet(t, 12, evaluatorCount)
			drifted := f.addCommunity(f.drawPoint(nil, 1), 12, evaluatorCount)
			for index, device := range drifted.devices {
				device.Client = community.devices[index].Client
			}
			f.runRounds(14, 96, drifted)
			requireBetterThanLocalOnly(t, f.measureError(drifted))
		})
	}
}

func TestMinorityWithoutGroupInfluencesUncheckedModel(t *testing.T) {
	f, majority := newConvergedFleet(t, 30, 0)
	minority := f.addCommunity(f.drawPoint(nil, 1), 7, 0)
	formerError := f.measureError(minority)
	f.runRounds(20, 24, majority, minority)
	// A model at the mean of all 37 devices has 30/37 of formerError.
	actualError := f.measureError(minority)
	require.True(t, actualError < 0.9*formerError,
		"the minority's error is %.2f, expected less than 90%% of the %.2f before its updates", actualError, formerError)
}
