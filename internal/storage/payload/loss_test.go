package payload

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLossIsNotConfirmedAfterReadError(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.replicatePayloads(1, 1)
		for _, id := range c.Voters {
			c.Nodes[id].Disk.FailOperations(errorfs.OpOpen)
		}
		require.ErrorContains(t, c.Nodes[1].Store.ConfirmLoss(t.Context(), c.keys, c.Voters), "may hold")
	})
}
