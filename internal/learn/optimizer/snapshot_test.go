package optimizer

import (
	"math"
	"testing"
)

func TestSnapshotsKeepAModelThatWasServedForLong(t *testing.T) {
	const idleBegin, idleEnd, servedVersion, maxSnapshotCount = 300, 5000, 6000, 6
	state := NewState()
	for version := uint64(0); version < servedVersion; version++ {
		firstVersion := version
		if version == idleBegin {
			version = idleEnd
		}
		latest := &Snapshot{FirstVersion: firstVersion, LastVersion: version, ReplacedAt: float64(version)}
		state.Snapshots = Snapshots(state.Snapshots).AddSnapshot(latest).LimitCount(maxSnapshotCount)
	}
	if len(state.Snapshots) > maxSnapshotCount {
		t.Errorf("there are %d snapshots, expected at most %d", len(state.Snapshots), maxSnapshotCount)
	}
	// A model that moves by 1 in each release is interpolated exactly.
	countReleases := func(version uint64) float64 {
		return float64(min(version, idleBegin) + max(version, idleEnd) - idleEnd)
	}
	for version := range uint64(servedVersion + 1) {
		var model float64
		Snapshots(state.Snapshots).InterpolateModel(version, servedVersion, func(firstVersion uint64, share float64) { model += share * countReleases(firstVersion) })
		if math.Abs(model-countReleases(version)) > 1e-6 {
			t.Fatalf("the model of version %d is %v, expected %v", version, model, countReleases(version))
		}
	}
}
