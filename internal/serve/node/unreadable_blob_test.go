package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// deleteLiveBlob deletes a blob on every node, and returns a function that stores it again.
func (c *testCluster) deleteLiveBlob(digest []byte) (restoreBlob func()) {
	time.Sleep(time.Second)
	store, view, batch := c.getCoordinator(1).Catalog, c.getCoordinator(1).Ledger.GetView(), &catalog.Batch{}
	batch.Add(require.Value(store.ReadBlob(c.ctx, digest)))
	otherDigests := blob.Subtract(catalog.ListDigests(view), blob.Manifest(digest).AppendDigests(nil))
	for id := range c.nodes {
		c.getCoordinator(id).Catalog.CollectGarbage(catalog.LiveSet{
			Version: view.Catalog.Version, SettledStamp: view.GetSettledStamp(), Digests: otherDigests,
		})
	}
	_, err := store.ReadBlob(c.ctx, digest)
	require.ErrorIs(c, err, blob.ErrNotFound)
	return func() { require.NoError(c, store.Replicate(c.ctx, batch, view.GetSettledStamp(), view.Control.Voters)) }
}

func TestUnreadableBlobOfOneGroupStopsNoEpoch(t *testing.T) {
	const clientCount = 8
	runWithCluster(t, func(c *testCluster) {
		marker := 0
		contributeUpdates := func(community int) (group uint64) {
			for range clientCount {
				group = c.contributeUpdate(uint64(marker%testNodeCount+1), community, marker).Group
				marker++
			}
			return group
		}
		getRecord := func(group uint64) *ledgerpb.Seed { return c.getCoordinator(1).Ledger.GetView().FindSeed(group) }
		expectCounts := func(group, bufferedCount, releasedCount uint64) {
			c.Helper()
			if record := getRecord(group); record.BufferedUpdateCount != bufferedCount || record.ReleasedUpdateCount != releasedCount {
				c.Fatalf("group %d has %d buffered and %d released updates, expected %d and %d",
					group, record.BufferedUpdateCount, record.ReleasedUpdateCount, bufferedCount, releasedCount)
			}
		}
		damaged := contributeUpdates(0)
		// Only the blobs of earlier versions can be collected.
		for range 4 {
			c.flushEpoch(1)
		}
		restoreBlob := c.deleteLiveBlob(getRecord(damaged).WorkingModel)

		contributeUpdates(0)
		intact := contributeUpdates(1)
		_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventMerge, Group: damaged, Successor: intact})
		c.expectCode(err, api.CodeOperationRejected)
		require.ErrorContains(c, err, blob.ErrNotFound.Error())
		expectCounts(damaged, clientCount, clientCount)
		expectCounts(intact, 0, clientCount)

		restoreBlob()
		c.flushEpoch(1)
		expectCounts(damaged, 0, 2*clientCount)
		if model := c.readWorkingModel(damaged); slices.Contains(model[:2*clientCount], 0) {
			c.Errorf("the working model %v lacks one of its first %d parameters' updates", model, 2*clientCount)
		}
	})
}

func TestUnreadableCheckpointFailsNoAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		var group uint64
		for range 3 {
			group = c.releaseModel()
		}
		c.collectGarbage()
		c.deleteLiveBlob(c.getCoordinator(1).Ledger.GetView().FindSeed(group).Checkpoints[1].ServedModel)
		for range 32 {
			startTime := time.Now()
			c.flushEpoch(1)
			require.True(c, time.Since(startTime) < 5*time.Second, "an epoch took %v of simulated time", time.Since(startTime))
		}
	})
}
