package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// The image is from the time when node 1 was the only voter, as in a cluster that grew under release 0.3.
func TestIsolatedImageFromBeforeGrowthAcknowledgesNothing(t *testing.T) {
	runClusterTest(t, 3, 66, nil, func(t *testing.T, c *testCluster) {
		c.writeKeys(2, 3)
		image := vfs.NewCrashableMem()
		require.NoError(t, Format(image, testDirectory, testClusterID, 1, []Member{{NodeID: 1, PeerAddress: c.nodes[1].address}}))
		c.network.Isolate(c.nodes[1].address)
		c.rollBackNode(1, image)
		time.Sleep(2 * recoveryGrace)
		err := c.tryWrite(c.nodes[1].Replica, recoveryGrace)
		require.True(xfail.Mark(t), err != nil, "the second cluster acknowledged a write")
	})
}
