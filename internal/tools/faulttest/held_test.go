package faulttest

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/verify"
)

func TestScheduleWithHeldUpdates(t *testing.T) { runHoldingSchedules(t, 0) }

func TestPrivateScheduleWithCostlyStepsHoldsNoUpdate(t *testing.T) { runHoldingSchedules(t, 10) }

// runHoldingSchedules gives each step the cost of a large model, so that an epoch steps about one group and holds the others.
func runHoldingSchedules(t *testing.T, privacyWindowSeconds uint64) {
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		options := verify.Options{
			Seed: seed, Rate: 11, Duration: *loadDuration, OperationInterval: 10 * time.Second, PrivacyWindowSeconds: privacyWindowSeconds,
		}
		c := startCluster(t, nodeCount, options, func(c *cluster) { c.stepBytes = 16 << 20 })
		c.refuseUploads()
		c.injector.InjectFaults(c.listFaults())
		report := c.checkSchedule(t, verify.CheckServedSteps)
		if privacyWindowSeconds > 0 {
			require.True(t, report.MaxHeldEpochCount == 0, "a private task held updates for %d epochs", report.MaxHeldEpochCount)
			return
		}
		require.True(t, c.fullEpochCount > 0, "no epoch reached the limit on its steps")
		// A payload that is held for that long has outlived the fence of its stamp.
		require.True(t, report.MaxHeldEpochCount > 2, "updates were held for at most %d epochs", report.MaxHeldEpochCount)
	})
}
