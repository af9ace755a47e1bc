package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEpochWithoutSpaceDefersItsReleaseAndRejectsItsMerge(t *testing.T) {
	const clientCount = 3
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		other, group := c.contributeUpdate(1, 1, clientCount).Group, uint64(0)
		for marker := range clientCount {
			group = c.contributeUpdate(1, 0, marker).Group
		}
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"min_release_clients":2}}`)})
		expectReleasedCount := func(expected uint64) {
			c.Helper()
			if actual := c.getCoordinator(1).Ledger.GetView().FindSeed(group).ReleasedUpdateCount; actual != expected {
				c.Errorf("%d updates are released, expected %d", actual, expected)
			}
		}
		for id := range c.nodes {
			c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetLedgerBytes()/2)
		}
		_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventMerge, Group: other, Successor: group})
		c.expectCode(err, api.CodeOperationRejected)
		require.ErrorContains(c, err, segment.ErrNoSpace.Error())
		expectReleasedCount(0)

		for id := range c.nodes {
			c.diskBytes[id].Store(0)
		}
		c.flushEpoch(1)
		expectReleasedCount(clientCount)
	})
}

func TestServingNodeRepairsTheBlobsOfASuspendedTask(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const lagging = 3
		publicationBytes := c.getCoordinator(lagging).Capacity.Reserve.GetPublicationBytes()
		c.areBlobsFailing[lagging].Store(true)
		c.createLargeTask()
		c.setFreeBytes(lagging, publicationBytes+8<<20)
		c.areBlobsFailing[lagging].Store(false)
		time.Sleep(time.Second)
		require.ErrorIs(c, c.nodes[lagging].findLocalTask("large").coordinator.Payloads.CheckWritable(), segment.ErrNoSpace)
		// A change of the members requires this of a majority.
		require.NoError(c, c.nodes[lagging].ensureBlobs(c.ctx, blob.GoalMargin))
	})
}
