package consensus

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// startIsolatedImage gives node 1 a disk from the time when it was the only voter, as in a cluster that grew under release 0.3.
func (c *testCluster) startIsolatedImage() {
	c.writeKeys(2, 3)
	image := vfs.NewCrashableMem()
	require.NoError(c.t, Format(image, testDirectory, testClusterID, 1, []Member{{NodeID: 1, PeerAddress: c.nodes[1].address}}))
	c.network.Isolate(c.nodes[1].address)
	c.rollBackNode(1, image)
	time.Sleep(2 * recoveryGrace)
}

func TestIsolatedImageFromBeforeGrowthAcknowledgesNothing(t *testing.T) {
	runClusterTest(t, 3, 66, nil, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.nodes[1].AddMember(c.newContext(waitTimeout), 4, "node4"))
		c.startIsolatedImage()
		require.True(t, c.tryWrite(c.nodes[1].Replica, recoveryGrace) != nil, "the second cluster acknowledged a write")
		c.waitForAlarm(1, "peer.members also names nodes [2 3]")
		c.network.Heal()
		c.requireRejoined(1)
	})
}

func TestImageWithItsEarlierConfigurationAcknowledgesNothing(t *testing.T) {
	configure := func(options *Options) {
		maps.DeleteFunc(options.Peers, func(nodeID uint64, _ string) bool { return nodeID != options.NodeID })
	}
	runClusterTest(t, 3, 66, configure, func(t *testing.T, c *testCluster) {
		c.startIsolatedImage()
		require.True(xfail.Mark(t), c.tryWrite(c.nodes[1].Replica, recoveryGrace) != nil, "the second cluster acknowledged a write")
	})
}
