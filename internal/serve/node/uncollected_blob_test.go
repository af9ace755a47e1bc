package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// beginRestore stores a blob on storageNodes as a restore on nodeID does.
func (c *testCluster) beginRestore(nodeID uint64, data []byte, storageNodes []uint64) {
	coordinator := c.getCoordinator(nodeID)
	retention := require.Value(coordinator.Ledger.AddRetention(c.ctx, nodeID, false))
	var batch catalog.Batch
	batch.AddChunk(data)
	require.NoError(c, coordinator.Catalog.Replicate(c.ctx, &batch, retention.Stamp, storageNodes))
	synctest.Wait() // A majority can precede the local write.
}

func (c *testCluster) hasBlobs(nodeID uint64) bool {
	return c.getCoordinator(nodeID).Capacity.Blobs.GetSpace().LiveBytes > 0
}

func TestAbandonedRestoreWithoutBlobsOnLeaderLeavesNoBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		followerID := c.getCoordinator(1).GetStatus().LeaderID%testNodeCount + 1
		// A restore has stored its first blob on only this node when it stops.
		c.beginRestore(followerID, []byte{1}, []uint64{followerID})
		c.stopNode(followerID)
		c.startNode(followerID)
		require.True(t, c.hasBlobs(followerID), "node %d has no blob to collect", followerID)
		time.Sleep(startupDuration)
		require.True(t, !c.hasBlobs(followerID), "node %d keeps the blobs of the restore", followerID)
	})
}

func TestFollowerThatIsCutFromTheLeaderCollectsReplacedBlobs(t *testing.T) {
	const blobBytes = 2 << 20
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, owner, cut := c.listNodes()
		c.network.Partition([]string{fmt.Sprint("host", leader)}, []string{fmt.Sprint("host", cut)})
		// An owner stores a blob in this way, which no later catalog refers to.
		var batch catalog.Batch
		batch.AddChunk(make([]byte, blobBytes))
		stamp := c.getCoordinator(owner).Ledger.GetView().GetNextStamp()
		require.NoError(c, c.getCoordinator(owner).Catalog.Replicate(c.ctx, &batch, stamp, []uint64{owner, cut}))
		synctest.Wait()
		hasBlob := func(nodeID uint64) bool {
			options := c.options[nodeID]
			return storetest.CountFileBytes(options.FS, options.getPath(blobDirectory)) >= blobBytes
		}
		require.True(c, hasBlob(owner) && hasBlob(cut), "node %d or %d has no blob to collect", owner, cut)
		for range 5 {
			c.flushEpoch(leader)
		}
		time.Sleep(time.Minute)
		require.True(c, !hasBlob(owner), "node %d keeps the blob, although it follows the leader", owner)
		require.True(c, !hasBlob(cut), "node %d keeps the blob", cut)
	})
}
