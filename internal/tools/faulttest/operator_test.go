package faulttest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/tools/verify"
)

// roundedParameterCount is enough for a model to be stored rounded.
const roundedParameterCount = 8192

// buildFullOptions returns a load with invitations, resumed uploads and erasures.
func buildFullOptions(seed uint64, duration time.Duration) verify.Options {
	return verify.Options{
		Seed: seed, Rate: 11, Duration: duration, OperationInterval: 8 * time.Second,
		ErasureInterval: 2 * time.Second, AskingShare: 0.5, InterruptedShare: 0.2,
	}
}

// limitCaches makes each of a node's caches hold about modelCount models.
func limitCaches(modelCount int) func(*cluster) {
	const cacheShare = 24
	return func(c *cluster) { c.memoryBytes = int64(cacheShare * modelCount * 4 * c.parameterCount) }
}

// Odd seeds have working models, and every second pair of seeds holds updates.
func TestScheduleWithRollbacks(t *testing.T) {
	t.Parallel()
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		options := buildFullOptions(seed, *loadDuration/2)
		options.RollbackInterval, options.OmitsAudit, options.ParameterCount = 10*time.Second, seed%2 == 0, roundedParameterCount
		c := startCluster(t, nodeCount, options, limitCaches(4), func(c *cluster) { c.stepBytes = int((seed+1)/2%2) * 16 << 20 })
		c.injectFirst(verify.FaultKind{Name: "quota", Inject: c.limitUpdateRate})
		c.injector.InjectFaults(c.listFaults())
		c.checkSchedule(t, longRunChecks...)
	})
}

// Odd seeds hold updates.
func TestScheduleWithDiscards(t *testing.T) {
	t.Parallel()
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		c := startCluster(t, nodeCount, buildFullOptions(seed, *loadDuration/2), func(c *cluster) { c.stepBytes = int(seed%2) * 16 << 20 })
		loss := verify.FaultKind{Name: "lose-payloads", SelectNodes: (*verify.Injector).SelectAll, Inject: verify.LosePayloads}
		c.refuseUploads()
		time.Sleep(5 * time.Second)
		c.injectFirst(loss)
		c.injector.InjectFaults(append(c.listFaults(), loss, loss, loss, c.combineWithFlapping(loss)))
		c.checkSchedule(t, longRunChecks...)
	})
}

// injectFirst injects one fault into all nodes.
func (c *cluster) injectFirst(kind verify.FaultKind) {
	kind.SelectNodes = (*verify.Injector).SelectAll
	c.injector.InjectFault(context.Background(), kind)
}

// limitUpdateRate sets a quota below the load for a while, so that clients are deferred and uploads are refused.
func (c *cluster) limitUpdateRate(ctx context.Context, _ *verify.Injector, _ []uint64) error {
	const quotaDuration = 10 * time.Second
	setQuota := func(updatesPerSecond int) error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		settings := fmt.Appendf(nil, `{"quota":{"max_updates_per_second":%d}}`, updatesPerSecond)
		return syncutil.RepeatUntilSuccess(ctx, statusRetryDelay, func() error {
			return c.run.Operate(ctx, api.Operation{Type: api.EventSettings, Settings: settings})
		})
	}
	err := setQuota(2)
	time.Sleep(quotaDuration)
	return errors.Join(err, setQuota(0))
}
