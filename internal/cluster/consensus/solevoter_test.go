package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

// growAndCrashFounder grows a cluster of node 1 to three nodes, and returns that node's earlier image.
func (c *testCluster) growAndCrashFounder() *vfs.MemFS {
	image := c.copyDisk(1)
	c.addVoter(1, 2)
	c.addVoter(1, 3)
	c.crashNodes(1)
	c.writeKeys(2, 3)
	return image
}

func TestImageFromBeforeGrowthLeadsNoSecondCluster(t *testing.T) {
	for name, configure := range map[string]func(*Options){"current peers": nil, "no peers": clearPeersOfFirstNode} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 1, 65, configure, func(_ *testing.T, c *testCluster) {
				c.nodes[1].disk = c.growAndCrashFounder()
				c.startNodes(1)
				_ = c.tryWrite(c.nodes[1].Replica, recoveryGrace) // If it is acknowledged, every node must have it.
				c.requireRejoined(1)
			})
		})
	}
}

func TestSecondClusterStopsWhenPartitionEnds(t *testing.T) {
	runClusterTest(t, 1, 66, clearPeersOfFirstNode, func(t *testing.T, c *testCluster) {
		c.nodes[1].disk = c.growAndCrashFounder()
		c.network.Isolate(c.nodes[1].address)
		c.startNodes(1)
		time.Sleep(2 * recoveryGrace)
		c.network.Heal()
		c.waitForState(1, StateFailed)
		require.ErrorIs(t, <-c.nodes[1].Failed(), errDiverged)
	})
}
