//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/verify"
)

// The model is rounded and has stored bases, and its exact vectors have several chunks.
// Its own size, and not cluster.stepBytes, limits the steps of an epoch and holds updates.
func TestScheduleWithLargeModel(t *testing.T) {
	t.Parallel()
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		options := buildFullOptions(seed, *loadDuration/6)
		options.RollbackInterval, options.ParameterCount, options.Encoding = 10*time.Second, 1_100_000, api.EncodingPacked
		options.OmitsAudit = seed%2 == 0
		// With at most 24 groups, an epoch steps 8.
		c := startCluster(t, nodeCount, options, limitCaches(8), func(c *cluster) { c.grouping.InitialSeeds = 20 })
		c.refuseUploads()
		c.injector.InjectFaults(c.listFaults())
		report := c.checkSchedule(t, append(longRunChecks, verify.CheckRedirects)...)
		require.True(t, report.MaxHeldEpochCount > 0, "no update was held")
	})
}
