package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// runWithSlowNoise calls test before the release of a private window. The noise takes no simulated time, so its key does.
func runWithSlowNoise(t *testing.T, parameterCount int, noiseDuration time.Duration, test func(*testCluster, []*prometheus.Registry)) {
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
		test(c, registries)
	})
}

func TestNoiseOfLargePrivateModelFailsNoAttempt(t *testing.T) {
	const noiseDuration = 12 * time.Second
	runWithSlowNoise(t, 3<<20, noiseDuration, func(c *testCluster, registries []*prometheus.Registry) {
		startTime := time.Now()
		c.flushEpoch(1)
		require.True(c, time.Since(startTime) >= noiseDuration, "the release took only %v", time.Since(startTime))
		failureCount := countEpochFailures(registries)
		require.True(c, failureCount == 0, "%d attempts failed, expected 0", failureCount)
	})
}

func TestSlowNoiseRefusesNoUpload(t *testing.T) {
	runWithSlowNoise(t, testParameterCount, 45*time.Second, func(c *testCluster, _ []*prometheus.Registry) {
		require.Value(c.getCoordinator(1).Ledger.RequestSeal(c.ctx, 0, false))
		var err error
		for second := 0; second < 180 && err == nil; second++ {
			time.Sleep(time.Second)
			_, err = c.getCoordinator(1).AdmitUpload(c.ctx, "new client", 1)
		}
		time.Sleep(10 * time.Minute) // The repeated steps end.
		require.NoError(xfail.Mark(c.T), err)
	})
}
