package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestReleasesFollowDriftOfAllSignatures(t *testing.T) {
	for name, evaluatorCount := range map[string]int{"loss reports": 30, "no loss reports": 0} {
		t.Run(name, func(t *testing.T) { runSignatureDrift(t, evaluatorCount) })
	}
}

func runSignatureDrift(t *testing.T, evaluatorCount int) {
	f := newFleet(t)
	f.backend.options.SketchDelta = slices.Clone
	community := f.addCommunity(f.drawPoint(nil, 1), 30, evaluatorCount)
	f.runRounds(30, 1, community)
	requireBetterThanLocalOnly(t, f.measureError(community))
	drifted := f.addCommunity(f.drawPoint(nil, 1), 30, evaluatorCount)
	for range 16 {
		for index, device := range drifted.devices {
			device.Client = community.devices[index].Client
			require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
		}
		f.flushEpoch(1)
	}
	requireBetterThanLocalOnly(t, f.measureError(drifted))
}
