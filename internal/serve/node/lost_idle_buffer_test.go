package node

import (
	"context"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The idle group's owner must not reuse the step that it saved before the discard.
// The constant centroids of a fixture select two groups with different owners.
func TestDiscardOfStalledEpochRemovesLostBufferOfIdleGroup(t *testing.T) {
	runWithFormat3(t, func(c *testCluster) {
		// This update completes the release of the buffer that the fixture holds.
		c.contributeUpdate(1, 1, 11)
		c.flushEpoch(1)
		idleGroup, activeGroup := c.contributeUpdate(1, 0, 10).Group, c.contributeUpdate(1, 1, 13).Group
		c.deleteGroupBuffer(idleGroup)
		c.deleteGroupBuffer(activeGroup)
		c.contributeUpdate(1, 1, 15)
		require.ErrorIs(c, c.tryFlush(api.FlushRequest{}), context.DeadlineExceeded)
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Control.Sealed.Epoch})
		c.flushEpoch(1)
		view := c.getCoordinator(1).Ledger.GetView()
		require.True(c, view.FindSeed(activeGroup).RemovedUpdateCount == 1, "the active group %d keeps its lost buffer", activeGroup)
		require.NoError(c, c.tryBackup())
	})
}
