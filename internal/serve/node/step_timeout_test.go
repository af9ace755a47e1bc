package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/testutil/require"
)

func countEpochFailures(registries []*prometheus.Registry) (failureCount int) {
	for _, registry := range registries {
		for _, family := range require.Value(registry.Gather()) {
			if family.GetName() == "acfl_epoch_failures_total" {
				failureCount += int(family.Metric[0].Counter.GetValue())
			}
		}
	}
	return failureCount
}

func TestNewLeaderKeepsStepTimeoutOfSlowEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// blobSyncDuration exceeds the initial timeout of AdvanceSeeds, which is 4 s plus 6 s for pacing.
		const blobSyncDuration = 11 * time.Second
		c := newCluster(t, testNodeCount)
		var isDiskSlow atomic.Bool
		var registries []*prometheus.Registry
		for id, options := range c.options {
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isDiskSlow.Load() && operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, blobDirectory) {
					time.Sleep(blobSyncDuration)
				}
				return nil
			}))
			registry := prometheus.NewRegistry()
			options.Registerer, options.EpochInterval = registry, 2*time.Minute
			c.options[id], registries = options, append(registries, registry)
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		isDiskSlow.Store(true)
		publishUpdate := func(marker int) (failureCount int) {
			previousCount, receipt := countEpochFailures(registries), c.contributeUpdate(1, 0, marker)
			require.WaitUntil(c, 5*time.Minute, "the update is published",
				func() bool { return c.getCoordinator(1).GetStatus().Version >= receipt.Epoch })
			time.Sleep(4 * blobSyncDuration) // The remaining blob writes complete.
			return countEpochFailures(registries) - previousCount
		}
		publishUpdate(0)
		failureCount := publishUpdate(1)
		require.True(t, failureCount == 0, "%d attempts failed without a leader change, expected 0", failureCount)

		leader := c.nodes[1].ledger.Replica.GetStatus().LeaderID
		require.NoError(t, c.nodes[leader].ledger.Replica.OfferLeadership(c.ctx, leader%testNodeCount+1))
		time.Sleep(5 * time.Second)
		require.True(t, c.nodes[1].ledger.Replica.GetStatus().LeaderID != leader, "node %d is still the leader", leader)
		failureCount = publishUpdate(2)
		require.True(t, failureCount == 0, "%d attempts failed after a leader change, expected 0", failureCount)
	})
}
