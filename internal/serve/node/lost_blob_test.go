package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/testutil/require"
)

// stallByLostBuffer deletes a group's buffer, and returns the epoch that the group's next update stalls.
func (c *testCluster) stallByLostBuffer() (group, epoch uint64, restoreBlob func()) {
	group = c.contributeUpdate(1, 0, 0).Group
	// Only the blobs of earlier versions can be collected.
	for range 4 {
		c.flushEpoch(1)
	}
	for _, vector := range c.getCoordinator(1).Ledger.GetView().FindSeed(group).Vectors {
		if vector.Name == engine.BufferedSum {
			restoreBlob = c.deleteLiveBlob(vector.Digest)
		}
	}
	c.contributeUpdate(1, 0, 1)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	_, err := c.getCoordinator(1).Flush(ctx, api.FlushRequest{})
	require.ErrorIs(c, err, context.DeadlineExceeded)
	return group, c.getCoordinator(1).Ledger.GetView().Control.Sealed.Epoch, restoreBlob
}

func TestDiscardEndsStallOfLostBuffer(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group, epoch, restoreBlob := c.stallByLostBuffer()
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		require.Value(c.getCoordinator(1).Operate(ctx, api.Operation{Type: api.EventDiscard, Version: epoch}))
		// The discard does not change the buffer, so a copy that returns is valid.
		restoreBlob()
		c.contributeUpdate(1, 0, 2)
		c.flushEpoch(1)
		counters := c.getCoordinator(1).Ledger.GetView().Counters
		require.True(c, counters.Applied == 2 && counters.Discarded == 1, "%d updates are applied and %d discarded, expected 2 and 1", counters.Applied, counters.Discarded)
		c.expectMarkers(1, group, 0, 2)
	})
}

func TestRollbackWithDiscardReplacesLostBuffer(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		// The group's first release adds a checkpoint.
		for marker := range 8 {
			c.contributeUpdate(1, 0, 3+marker)
		}
		c.flushEpoch(1)
		group, epoch, _ := c.stallByLostBuffer()
		checkpoints := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Checkpoints
		require.True(c, len(checkpoints) > 0, "group %d has no checkpoint", group)
		c.contributeUpdate(1, 0, 2)
		rollbackResult := make(chan error, 1)
		go func() {
			_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventRollback, Group: group, Version: checkpoints[len(checkpoints)-1].Version})
			rollbackResult <- err
		}()
		time.Sleep(time.Second)
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: epoch})
		require.NoError(c, <-rollbackResult)
		c.flushEpoch(1)
		c.expectMarkers(1, group, 2)
	})
}
