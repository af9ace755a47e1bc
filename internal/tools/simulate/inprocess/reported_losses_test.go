package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestGroupLossesDescribeCurrentModel(t *testing.T) {
	f := newFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 30, 30)
	for day := range 12 {
		for _, device := range community.devices {
			upload, localModel := f.prepareUpload(device), slices.Clone(community.optimum)
			tensor.Axpy(1, device.trainingOffset, localModel)
			upload.ServedLoss, upload.LocalLoss = new(device.Evaluate(upload.Parameters)), new(device.Evaluate(localModel))
			require.True(t, day < 8 || *upload.ServedLoss < *upload.LocalLoss, "client %d is worse off on day %d", device.Client, day)
			require.NoError(t, f.backend.Upload(t.Context(), upload))
		}
		f.flushEpoch(24)
	}
	groups := require.Value(f.backend.ListGroups(t.Context())).Groups
	require.True(t, len(groups) == 1, "there are %d groups, expected 1", len(groups))
	share := *groups[0].WorseThanLocalShare
	require.True(t, share < 0.1, "worse_than_local_share is %.2f, although no client has been worse off for 4 days", share)
}
