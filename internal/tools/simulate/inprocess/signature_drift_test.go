package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestReleasesFollowDriftOfAllSignatures(t *testing.T) {
	f := newFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 30, 30)
	f.runRounds(30, 1, community)
	requireBetterThanLocalOnly(t, f.measureError(community))
	drifted := f.addCommunity(f.drawPoint(nil, 1), 30, 30)
	for range 16 {
		for index, device := range drifted.devices {
			device.Client = community.devices[index].Client
			require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
		}
		f.flushEpoch(1)
	}
	requireBetterThanLocalOnly(t, f.measureError(drifted))
}
