package node

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/testutil/require"
)

const concurrentFlushDuration = 10 * time.Second

// runWithConcurrentFlushes calls test while a flush waits on the leader at each publication. ctx ends after concurrentFlushDuration.
func runWithConcurrentFlushes(t *testing.T, test func(ctx context.Context, c *testCluster, leaderID uint64)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.EpochInterval = time.Second })
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.network.SetDelay(20*time.Millisecond, 20*time.Millisecond)
		leaderID := c.nodes[1].ledger.Replica.GetStatus().LeaderID
		flushContext, cancelFlushes := context.WithCancel(c.ctx)
		var flushes sync.WaitGroup
		defer flushes.Wait()
		defer cancelFlushes()
		flushes.Go(func() {
			for syncutil.Sleep(flushContext, 43*time.Millisecond) {
				flushes.Go(func() {
					if _, err := c.getCoordinator(leaderID).Flush(flushContext, api.FlushRequest{}); err != nil &&
						flushContext.Err() == nil {
						c.Error(err)
					}
				})
			}
		})
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(c.ctx, concurrentFlushDuration)
		defer cancel()
		test(ctx, c, leaderID)
	})
}

func TestFollowerFinishesBackupUnderConcurrentFlushes(t *testing.T) {
	runWithConcurrentFlushes(t, func(ctx context.Context, c *testCluster, leaderID uint64) {
		require.NoError(c, c.getCoordinator(leaderID%testNodeCount+1).WriteBackup(ctx, io.Discard))
	})
}

func TestTaskTimeAdvancesUnderConcurrentFlushes(t *testing.T) {
	runWithConcurrentFlushes(t, func(ctx context.Context, c *testCluster, leaderID uint64) {
		getTaskTime := func() time.Duration {
			return time.Duration(c.nodes[leaderID].ledger.GetView().Catalog.TaskTimeMilliseconds) * time.Millisecond
		}
		startTime := getTaskTime()
		<-ctx.Done()
		elapsed := getTaskTime() - startTime
		require.True(c, elapsed >= concurrentFlushDuration/2, "the task time advanced by %v in %v", elapsed, concurrentFlushDuration)
	})
}
