package node

import (
	"bytes"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestPrivateRestoreKeepsAcknowledgedUpdates(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{Epsilon: 1e6, ClipNorm: 1}, func(c *testCluster) {
		group := c.contributeUpdate(1, 0, 0).Group
		var backup bytes.Buffer
		require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
		restored := c.replaceFromBackup(backup.Bytes()).getCoordinator(1).Ledger.GetView().FindSeed(group)
		require.True(c, restored.AppliedUpdateCount == 1, "the group has %d applied updates, expected 1", restored.AppliedUpdateCount)
		require.True(xfail.Mark(c), restored.RemovedUpdateCount == 0, "the restore removed an update that was acknowledged before the backup")
	})
}
