package consensus

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

// The power loss reverts each watermark, so only the checksums reveal the damage. The leader's disk keeps every entry.
func TestBadChecksumsAfterPowerLossLoseNoEntry(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 7} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runClusterTest(t, nodeCount, 69, nil, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				damaged, stale := followers[:nodeCount/2], followers[nodeCount/2:]
				c.crashNodes(stale...)
				c.writeKeys(leader, 5)
				images := map[uint64]*vfs.MemFS{}
				for _, nodeID := range damaged {
					images[nodeID] = c.nodes[nodeID].disk.CrashClone(vfs.CrashCloneCfg{})
				}
				c.crashNodes(c.listRunning()...)
				for nodeID, image := range images {
					c.corruptLastKey(image)
					c.nodes[nodeID].disk = image
				}
				c.startNodes(followers...)
				var missingKeys []string
				if node := c.nodes[stale[0]]; node.WaitForRead(c.newContext(4*recoveryGrace)) == nil {
					for _, key := range c.listAcknowledged() {
						if require.Value(node.Get([]byte(key))) == nil {
							missingKeys = append(missingKeys, key)
						}
					}
				}
				require.True(t, len(missingKeys) == 0, "a linearizable read lacks the acknowledged keys %q", missingKeys)
			})
		})
	}
}
