package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

// Such a follower collects by the ledgers of its peers.
func TestFollowerThatIsCutFromTheLeaderKeepsHeldPayloads(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		leaderID := c.getCoordinator(1).GetStatus().LeaderID
		cutID := leaderID%testNodeCount + 1
		cut := c.getCoordinator(cutID)
		expectedBytes := cut.Payloads.GetSpace().LiveBytes
		c.network.Partition([]string{fmt.Sprint("host", leaderID)}, []string{fmt.Sprint("host", cutID)})
		for range 10 {
			require.Value(c.getCoordinator(leaderID).Ledger.PublishOpenEpoch(c.ctx, 0))
			time.Sleep(heldEpochInterval)
		}
		view := c.getCoordinator(leaderID).Ledger.GetView()
		require.True(c, view.CountHeldUpdates() == len(groups), "%d updates are held, expected %d", view.CountHeldUpdates(), len(groups))
		require.True(c, cut.Ledger.GetView().Catalog.Version < view.Catalog.Version, "node %d follows the leader", cutID)
		actualBytes := cut.Payloads.GetSpace().LiveBytes
		require.True(c, actualBytes > 0 && actualBytes == expectedBytes, "%d of %d bytes of payloads remain", actualBytes, expectedBytes)
	})
}
