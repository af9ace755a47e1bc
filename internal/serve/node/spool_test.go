package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestErasureDeletesPartialUploadsOnEveryNode(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for nodeID, options := range c.options {
			body := c.getCoordinator(nodeID).Spool.NewBody("alice", 100)
			body.SetName("name")
			require.Value(body.Write([]byte("partial body")))
			body.Close(true)
			require.True(c, len(require.Value(options.FS.List(options.getPath(spoolDirectory)))) == 1, "expected one file")
		}
		c.network.Isolate("host3")
		time.Sleep(startupDuration)
		require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "alice"))
		for nodeID := range uint64(2) {
			require.True(c, c.getCoordinator(nodeID+1).Spool.GetFileBytes() == 0, "node %d holds the body after the erasure", nodeID+1)
		}
		require.True(c, c.getCoordinator(3).Spool.GetFileBytes() > 0, "node 3 was not isolated")
		c.network.Heal()
		time.Sleep(30 * time.Second)
		c.expectAbsentFromFiles(spoolDirectory, []byte("partial body"))
	})
}
