package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestDiscardEndsStallOfLostBuffer(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.contributeUpdate(1, 0, 0).Group
		// Only the blobs of earlier versions can be collected.
		for range 4 {
			c.flushEpoch(1)
		}
		view := c.getCoordinator(1).Ledger.GetView()
		for _, vector := range view.FindSeed(group).Vectors {
			if vector.Name == engine.BufferedSum {
				c.deleteLiveBlob(vector.Digest)
			}
		}
		c.contributeUpdate(1, 0, 1)
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		_, err := c.getCoordinator(1).Operate(ctx, api.Operation{Type: api.EventDiscard, Version: view.GetOpenEpoch()})
		require.True(c, err == nil || ctx.Err() != nil, "the discard returned the error %v, expected a stalled epoch", err)
		require.NoError(xfail.Mark(c), err)
	})
}
