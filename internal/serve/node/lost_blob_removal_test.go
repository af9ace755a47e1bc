package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// The buffer's removal waits for the voter, so the voter's removal must not wait for the lost blob.
func TestDeadVoterCanBeRemovedAfterDiscardOfLostBuffer(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		_, epoch, _ := c.stallByLostBuffer()
		c.stopNode(3)
		time.Sleep(startupDuration)
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: epoch})
		c.flushEpoch(1)
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Minute)
		defer cancel()
		require.NoError(c, c.getCoordinator(1).RemoveMember(ctx, 3))
	})
}

// The reset of the centroid waits for the voter, and the voter's removal for the stalled epoch.
func TestDeadVoterCanBeRemovedAfterLossOfCentroid(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.restartWithoutCentroid()
		c.stopNode(3)
		time.Sleep(startupDuration)
		discardErr := c.discardNextEpoch()
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		err := c.getCoordinator(1).RemoveMember(ctx, 3)
		require.True(xfail.Mark(c.T), err == nil, "the removal has the error %v after a discard with the error %v", err, discardErr)
	})
}
