package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/testutil/require"
)

// discardAfterLossOfRowSums corrupts the vector name between two updates of the returned group, and ends the stall by a discard.
func (c *testCluster) discardAfterLossOfRowSums(name string) (group uint64) {
	group = c.contributeUpdate(1, 0, 0).Group
	c.flushEpoch(1)
	c.restartWithoutVector(group, name)
	c.contributeUpdate(1, 0, 1)
	require.ErrorIs(c, c.tryFlush(api.FlushRequest{}), context.DeadlineExceeded)
	c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Control.Sealed.Epoch})
	c.flushEpoch(1)
	return group
}

func TestLostSquareSumsDropNoUpdate(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.discardAfterLossOfRowSums(aggregator.SquareSums)
		c.expectDiscardEvidence(`{"lost_vectors":["squares"]}`, `{"discarded_update_count":0}`)
		c.expectMarkers(1, group, 0, 1)
		for marker := range 8 {
			c.contributeUpdate(1, 0, 2+marker)
		}
		c.flushEpoch(1)
		releasedCount := c.getCoordinator(1).Ledger.GetView().FindSeed(group).ReleasedUpdateCount
		require.True(c, releasedCount == 10, "group %d has released %d updates, expected 10", group, releasedCount)
	})
}

func TestLostSlotSumsDropNoUpdate(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.discardAfterLossOfRowSums(aggregator.SlotSums)
		bufferedCount := c.getCoordinator(1).Ledger.GetView().FindSeed(group).BufferedUpdateCount
		require.True(c, bufferedCount == 2, "group %d buffers %d updates, expected 2", group, bufferedCount)
	})
}

func TestDiscardEstimatesSquareSumsOfIdleGroupWhileVoterIsDown(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.contributeUpdate(1, 0, 0).Group
		c.flushEpoch(1)
		c.restartWithoutVector(group, aggregator.SquareSums)
		c.stopNode(3)
		time.Sleep(startupDuration)
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version + 1})
		c.flushEpoch(1)
		nextGroup := c.contributeUpdate(1, 0, 1).Group
		require.True(c, nextGroup == group, "the next update is in group %d, expected %d", nextGroup, group)
		require.NoError(c, c.tryFlush(api.FlushRequest{}))
	})
}
