package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestCheckpointsKeepRecentHoursDaysAndMerges(t *testing.T) {
	group := &Group{}
	// One release every half hour for five days; the version counts half hours.
	for version := range uint64(240) {
		group.addPeriodicCheckpoint(&Checkpoint{Version: version, TaskTime: float64(version) * secondsPerHour / 2})
		if version < 10 && version%2 == 1 {
			group.addCheckpoint(&Checkpoint{Version: version, Fold: &Fold{}})
		}
	}
	var versions []uint64
	for _, checkpoint := range group.Checkpoints {
		versions = append(versions, checkpoint.Version)
	}
	if expected := []uint64{5, 7, 9, 96, 144, 192, 234, 236, 238}; !slices.Equal(versions, expected) {
		t.Errorf("kept versions %v, expected %v", versions, expected)
	}
}

// A rollback selects a checkpoint by its version.
func TestPeriodicCheckpointNeverSharesTheVersionOfAMerge(t *testing.T) {
	group := &Group{}
	group.addCheckpoint(&Checkpoint{Version: 5, Fold: &Fold{}})
	// The releases of epochs 6 and 7 each see the previous epoch's state.
	group.addPeriodicCheckpoint(&Checkpoint{Version: 5, TaskTime: 0})
	group.addPeriodicCheckpoint(&Checkpoint{Version: 6, TaskTime: 0})
	if len(group.Checkpoints) != 2 || group.Checkpoints[1].Version != 6 {
		t.Errorf("checkpoints are %v, expected the merge at version 5 and a periodic one at version 6", group.Checkpoints)
	}
}

func TestEveryKeptCheckpointIsFollowedByAllLaterFolds(t *testing.T) {
	for _, foldShare := range []float64{0.02, 0.3, 0.9} {
		group, random := &Group{}, rand.New(rand.NewPCG(1, 1))
		var foldVersions []uint64
		for version := range uint64(1000) {
			if random.Float64() < foldShare {
				for range 1 + random.IntN(4) {
					foldVersions = append(foldVersions, version)
					group.addCheckpoint(&Checkpoint{Version: version, Fold: &Fold{}})
				}
			} else {
				group.addPeriodicCheckpoint(&Checkpoint{Version: version, TaskTime: float64(version) * secondsPerHour / 2})
			}
			var actual []uint64
			for _, checkpoint := range group.Checkpoints {
				if checkpoint.Fold != nil {
					actual = append(actual, checkpoint.Version)
				}
			}
			first, _ := slices.BinarySearch(foldVersions, group.Checkpoints[0].Version)
			require.True(t, slices.Equal(actual, foldVersions[first:]) && len(actual) <= maxFoldCount,
				"version %d: the kept folds are %v, expected %v and at most %d", version, actual, foldVersions[first:], maxFoldCount)
		}
	}
}
