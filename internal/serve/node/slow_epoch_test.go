package node

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runSlowEpoch publishes an epoch in which each owner steps several groups in turn, and reads their buffers slowly.
// It calls observe once a second, and returns the number of failed attempts.
func runSlowEpoch(t *testing.T, observe func(c *testCluster, second int)) (failureCount int) {
	return runPreparedSlowEpoch(t, func(*testCluster) {}, observe)
}

// runPreparedSlowEpoch calls prepare after the last upload, and then slows the open epoch.
func runPreparedSlowEpoch(t *testing.T, prepare func(c *testCluster), observe func(c *testCluster, second int)) (failureCount int) {
	const readDuration, communityCount = 500 * time.Millisecond, 100
	const updateCount = 2 * communityCount
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var isSlow atomic.Bool
		var registries []*prometheus.Registry
		c.configureNodes(func(o *Options) {
			registry := prometheus.NewRegistry()
			// A release can read 16 candidates in one step.
			o.Grouping.InitialSeeds = 128
			// No vector fits in the cache.
			o.MemoryBytes, o.Registerer, registries = 1024, registry, append(registries, registry)
			o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, blobDirectory) {
					time.Sleep(readDuration)
				}
				return nil
			}))
		})
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		for index := range updateCount {
			if index == communityCount {
				c.flushEpoch(1)
			}
			request := c.prepareUpload(1, index%communityCount, index%testParameterCount)
			request.Sequence = uint64(1 + index)
			c.sendUpload(uint64(1+index%testNodeCount), request)
		}
		prepare(c)
		time.Sleep(5 * time.Second)
		epoch := c.getCoordinator(1).Ledger.GetView().GetOpenEpoch()
		isSlow.Store(true)
		startTime := time.Now()
		require.Value(c.getCoordinator(1).Ledger.RequestSeal(c.ctx, 0, false))
		for second := 0; c.getCoordinator(1).GetStatus().Version < epoch; second++ {
			require.True(c, second < 600, "epoch %d is unpublished after 10 minutes", epoch)
			observe(c, second)
			time.Sleep(time.Second)
		}
		require.True(c, time.Since(startTime) > capacity.StallTimeout, "the epoch took only %v", time.Since(startTime))
		failureCount = countEpochFailures(registries)
		isSlow.Store(false)
		time.Sleep(time.Minute) // The slow reads end.
		c.expectUpdateCounts(updateCount, updateCount)
	})
	return failureCount
}

func TestSlowEpochThatProgressesIsReportedButRefusesNoUpload(t *testing.T) {
	failureCount := runSlowEpoch(t, func(c *testCluster, second int) {
		for id := range c.nodes {
			node := c.getCoordinator(id)
			_, err := node.AdmitUpload(c.ctx, "new client", 1)
			isOverdue, epoch := node.Ledger.GetPublicationDelay() > 30*time.Second, node.GetStatus().StalledEpoch
			require.True(c, err == nil && (epoch != 0) == isOverdue,
				"after %d s, node %d has the stalled epoch %d and the refusal %v", second, id, epoch, err)
		}
	})
	require.True(t, failureCount == 0, "%d attempts failed, expected 0", failureCount)
}

// No leader has the time for a whole attempt.
func TestLeadershipTransfersKeepTheRunningWork(t *testing.T) {
	failureCount := runSlowEpoch(t, func(c *testCluster, second int) {
		if second%10 == 9 {
			leader := c.getLeaderID()
			require.NoError(c, c.nodes[leader].ledger.Replica.OfferLeadership(c.ctx, leader%testNodeCount+1))
		}
	})
	require.True(t, failureCount == 0, "%d attempts failed, expected 0", failureCount)
}

// The leader rewrites the buffer of each group that holds an update of an erased client.
func TestSlowErasureOfManyBuffersRefusesNoUpload(t *testing.T) {
	failureCount := runPreparedSlowEpoch(t, func(c *testCluster) {
		c.flushEpoch(1)
		var erasures sync.WaitGroup
		for marker := range testParameterCount {
			erasures.Go(func() { c.proposeErasure(fmt.Sprint("client", marker)) })
		}
		erasures.Wait()
	}, func(c *testCluster, second int) {
		_, err := c.getCoordinator(1).AdmitUpload(c.ctx, "new client", 1)
		require.True(c, err == nil, "after %d s an upload is refused: %v", second, err)
	})
	require.True(t, failureCount == 0, "%d attempts failed, expected 0", failureCount)
}
