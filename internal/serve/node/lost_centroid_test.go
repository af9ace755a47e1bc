package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// restartWithoutCentroid corrupts every copy of the centroid of the returned group, which has one update.
func (c *testCluster) restartWithoutCentroid() (group uint64) {
	group = c.contributeUpdate(1, 0, 0).Group
	c.contributeUpdate(1, 1, 1)
	c.flushEpoch(1)
	c.restartWithoutBlob(c.getCoordinator(1).Ledger.GetView().FindSeed(group).Centroid)
	return group
}

func TestDiscardResetsLostCentroidOnceEveryVoterAnswers(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.restartWithoutCentroid()
		c.stopNode(3)
		time.Sleep(time.Minute)
		require.ErrorIs(c, c.tryFlush(api.FlushRequest{}), context.DeadlineExceeded)
		require.True(c, c.hasAlarmWithText("is unpublished"), "no alarm names the stalled epoch")
		c.expectCode(c.discardNextEpoch(), api.CodeOperationRejected)
		c.startNode(3)
		time.Sleep(startupDuration)
		require.NoError(c, c.discardNextEpoch())
		require.NoError(c, c.tryFlush(api.FlushRequest{}))
		c.expectDiscardEvidence(`{"lost_units":["centroid"]}`, `{"discarded_update_count":0}`)
		c.stopNodes()
		c.startNodes()
		c.expectMarkers(1, group, 0)
	})
}

func TestDiscardDropsCheckpointWithLostCentroid(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.contributeUpdate(1, 0, 0).Group
		c.flushEpoch(1)
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: group%2 + 1, Successor: group})
		c.restartWithoutBlob(c.getCoordinator(1).Ledger.GetView().FindSeed(group).Centroid)
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version + 1})
		require.NoError(c, c.tryBackup())
		require.ErrorContains(c,
			c.tryOperation(api.Operation{Type: api.EventRollback, Group: group, Version: merge.Version}), "no checkpoint")
	})
}
