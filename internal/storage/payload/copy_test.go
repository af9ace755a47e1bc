package payload

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func TestStoreCopiesSucceedsOnlyOnceEveryPayloadIsSynced(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.replicatePayloads(2, 8)
		c.CrashNodes(c.Voters...)
		c.Nodes[1].Disk = storetest.NewDisk()
		c.StartNodes(1)
		storeCopies := func() error {
			time.Sleep(10 * time.Second)
			return c.Nodes[1].Store.StoreCopies(t.Context(), c.keys, c.Voters)
		}
		require.ErrorContains(t, storeCopies(), "may hold a missing payload")
		c.StartNodes(c.Voters[1:]...)
		c.Nodes[1].Disk.FailOperations(errorfs.OpFileSyncData)
		for range len(c.keys) + 1 {
			require.True(t, storeCopies() != nil, "StoreCopies succeeded although no sync did")
		}
		c.Nodes[1].Disk.SetFault(nil)
		require.NoError(t, storeCopies())
		c.CrashNodes(c.Voters...)
		c.StartNodes(1)
		c.expectAllPayloads(1)
	})
}
