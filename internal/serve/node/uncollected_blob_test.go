package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestAbandonedRestoreWithoutBlobsOnLeaderLeavesNoBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		followerID := c.getCoordinator(1).GetStatus().LeaderID%testNodeCount + 1
		follower := c.getCoordinator(followerID)
		// A restore has stored its first blob on only this node when it stops.
		var batch catalog.Batch
		batch.AddArchived([]byte{1})
		require.NoError(t, follower.Catalog.Replicate(c.ctx, &batch, follower.Ledger.GetView().Control.AbortCount, []uint64{followerID}))
		require.True(t, follower.Catalog.HasBlobs(), "node %d has no blob to collect", followerID)
		time.Sleep(3 * time.Minute)
		require.True(xfail.Mark(t), !follower.Catalog.HasBlobs(), "node %d keeps the blobs of the restore", followerID)
	})
}

func TestFollowerThatIsCutFromTheLeaderCollectsReplacedBlobs(t *testing.T) {
	const blobBytes = 2 << 20
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, owner, cut := c.listNodes()
		c.network.Partition([]string{fmt.Sprint("host", leader)}, []string{fmt.Sprint("host", cut)})
		// An owner stores a blob in this way, which no later catalog refers to.
		var batch catalog.Batch
		batch.AddArchived(make([]byte, blobBytes))
		version := c.getCoordinator(owner).Ledger.GetView().Catalog.Version
		require.NoError(c, c.getCoordinator(owner).Catalog.Replicate(c.ctx, &batch, version+1, []uint64{owner, cut}))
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
		require.True(xfail.Mark(c.T), !hasBlob(cut), "node %d keeps the blob", cut)
	})
}
