package node

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBatchOfErasuresStarvesNoUploadFollowerOrClock(t *testing.T) {
	const batchDuration = 10 * config.DefaultEpochInterval
	runWithCluster(t, func(c *testCluster) {
		for id, options := range c.options {
			c.stopNode(id)
			options.EpochInterval = config.DefaultEpochInterval
			c.options[id] = options
			c.startNode(id)
		}
		c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		time.Sleep(startupDuration)
		leader := c.nodes[c.getCoordinator(1).GetStatus().LeaderID]
		followerID, first := leader.options.NodeID%testNodeCount+1, leader.ledger.GetView().Catalog

		ctx, cancel := context.WithCancel(c.ctx)
		var erasing sync.WaitGroup
		defer erasing.Wait()
		defer cancel()
		for index := range 8 {
			erasing.Go(func() {
				for ctx.Err() == nil {
					if err := leader.EraseClient(ctx, fmt.Sprint("erased", index)); err != nil && ctx.Err() == nil {
						c.Error(err)
						return
					}
				}
			})
		}
		time.Sleep(batchDuration)
		last := leader.ledger.GetView().Catalog
		// An upload fails if it takes longer than two epochs.
		if epochCount := last.Version - first.Version; epochCount > 20 {
			c.Errorf("%d epochs were published in 10 intervals, expected at most 20", epochCount)
		}
		if elapsed := time.Duration(last.TaskTimeMilliseconds-first.TaskTimeMilliseconds) * time.Millisecond; elapsed <
			batchDuration-2*config.DefaultEpochInterval {
			c.Fatalf("the task time advanced by %s in %s", elapsed, batchDuration)
		}
		c.flushEpoch(followerID)
		require.NoError(c, c.getCoordinator(followerID).WriteBackup(c.ctx, io.Discard))
	})
}
