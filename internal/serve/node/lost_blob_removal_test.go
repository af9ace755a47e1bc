package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The discard waits for the voter, so the voter's removal must wait neither for the stalled epoch nor for the lost blob.
func TestDeadVoterCanBeRemovedBeforeDiscard(t *testing.T) {
	for name, loseBlob := range map[string]func(*testCluster){
		"buffer":   func(c *testCluster) { c.stallByLostBuffer() },
		"centroid": func(c *testCluster) { c.restartWithoutCentroid() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(c *testCluster) {
				loseBlob(c)
				c.stopNode(3)
				time.Sleep(startupDuration)
				c.expectCode(c.discardNextEpoch(), api.CodeOperationRejected)
				ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
				defer cancel()
				require.NoError(c, c.getCoordinator(1).RemoveLostMember(ctx, 3))
				require.NoError(c, c.discardNextEpoch())
				c.flushEpoch(1)
			})
		})
	}
}
