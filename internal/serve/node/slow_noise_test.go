package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The noise takes no simulated time, so its key does.
func TestNoiseOfLargePrivateModelFailsNoAttempt(t *testing.T) {
	const parameterCount, noiseDuration = 3 << 20, 12 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var registries []*prometheus.Registry
		c.configureNodes(func(o *Options) {
			registry := prometheus.NewRegistry()
			o.Grouping.InitialSeeds, o.Registerer, registries = 1, registry, append(registries, registry)
		})
		c.formatNodes()
		c.startNodes()
		var err error
		c.task, _, err = c.nodes[1].CreateTask(c.ctx, c.taskName, encodePrivateTask(parameterCount, &api.PrivacyOptions{ClipNorm: 1}))
		require.NoError(t, err)
		c.closeWindows(1)
		time.Sleep(time.Second)
		for id := range c.nodes {
			c.getCoordinator(id).Catalog.GetLoaded().Privacy.GenerateKey = func() [32]byte {
				time.Sleep(noiseDuration)
				return [32]byte{}
			}
		}
		startTime := time.Now()
		c.flushEpoch(1)
		require.True(t, time.Since(startTime) >= noiseDuration, "the release took only %v", time.Since(startTime))
		failureCount := countEpochFailures(registries)
		require.True(t, failureCount == 0, "%d attempts failed, expected 0", failureCount)
	})
}
