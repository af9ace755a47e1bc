package faulttest

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/tools/verify"
)

const defaultLoadDuration = 180 * time.Second

var (
	firstSeed         = flag.Uint64("first-seed", 1, "seed of the first schedule")
	seedCount         = flag.Uint64("seeds", 2, "number of schedules")
	nodeCount         = flag.Int("nodes", 0, "node count (default: 3 to 5, by seed)")
	loadDuration      = flag.Duration("duration", defaultLoadDuration, "simulated duration of a schedule")
	operationInterval = flag.Duration("operation-interval", 4*time.Second,
		"mean simulated time between the operator's merges and splits")
	scheduleParameterCount = flag.Int("parameters", 2048, "parameters of the model; from 1,048,576 an exact vector has several chunks")
	faultNames             = flag.String("faults", "", "comma-separated names of the faults to inject (default: all)")
)

// runWithEachSeed runs test in a synctest bubble for each seed that the flags select.
func runWithEachSeed(t *testing.T, test func(t *testing.T, seed uint64, nodeCount int)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			nodeCounts := []int{5, 3, 4, 3}
			synctest.Test(t, func(t *testing.T) { test(t, seed, cmp.Or(*nodeCount, nodeCounts[seed%uint64(len(nodeCounts))])) })
		})
	}
}

func TestSchedule(t *testing.T) { runSchedules(t, 0) }

func TestPrivateSchedule(t *testing.T) { runSchedules(t, 10) }

func runSchedules(t *testing.T, privacyWindowSeconds uint64) {
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		c := startCluster(t, nodeCount, verify.Options{
			Seed: seed, Rate: 11, Duration: *loadDuration,
			OperationInterval: *operationInterval, PrivacyWindowSeconds: privacyWindowSeconds,
		})
		c.refuseUploads()
		c.injector.InjectFaults(c.listFaults())
		if report := c.checkSchedule(t); len(report.Faults) == 0 {
			t.Errorf("no fault matches -faults=%q", *faultNames)
		}
	})
}

func TestLateInjectorStillInjectsOneFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const duration = 3 * time.Second
		c := startCluster(t, 3, verify.Options{Seed: 1, Rate: 11, Duration: duration})
		time.Sleep(duration)
		c.injector.InjectFaults(verify.ListProcessFaults()[:1])
		if faults := c.checkHistory(t).Faults; len(faults) != 1 {
			t.Errorf("the faults are %+v, expected one", faults)
		}
	})
}

// longRunChecks have observations only after minutes of releases without a restore, a rollback or a discard.
var longRunChecks = []string{verify.CheckServedSteps, verify.CheckCommunities, verify.CheckReleases}

// refuseUploads leaves no space for payloads for a while. Most other faults fail the check-in, so that no update is uploaded and refused.
func (c *cluster) refuseUploads() {
	for _, m := range c.founders {
		m.diskCondition.Store(int32(diskNearlyFull))
		defer m.diskCondition.Store(int32(diskHealthy))
	}
	time.Sleep(4 * time.Second)
}

func (c *cluster) listFaults() []verify.FaultKind {
	selectSome, selectLeader := (*verify.Injector).SelectSome, (*verify.Injector).SelectLeader
	selectMinority := (*verify.Injector).SelectMinority
	kinds := append(verify.ListProcessFaults(), []verify.FaultKind{
		{Name: "partition", SelectNodes: selectSome, Inject: c.partitionNodes},
		{Name: "partition-leader", SelectNodes: selectLeader, Inject: c.partitionNodes},
		{Name: "one-way-partition", SelectNodes: selectSome, Inject: c.partitionNodesOneWay},
		{Name: "flapping-partition", SelectNodes: selectSome, Inject: c.flapLinks},
		{Name: "kill-in-partition", SelectNodes: selectMinority, Inject: c.killNodesInPartition},
		{Name: "clock-skew", SelectNodes: selectSome, Inject: c.skewClocks},
		{Name: "slow-disk", SelectNodes: selectSome, Inject: c.degradeDisks(diskSlow)},
		{Name: "full-disk", SelectNodes: selectSome, Inject: c.degradeDisks(diskFull)},
		{Name: "failing-disk", SelectNodes: selectSome, Inject: c.degradeDisks(diskFailing)},
	}...)
	for _, kind := range kinds {
		if slices.Contains([]string{
			"kill-leader-in-merge", "kill-minority", "wipe", "full-disk", "add-and-remove", "replace", "rollback", "bit-flip", "copy",
		}, kind.Name) {
			kinds = append(kinds, c.combineWithFlapping(kind))
		}
	}
	return slices.DeleteFunc(kinds, func(kind verify.FaultKind) bool {
		return *faultNames != "" && !slices.Contains(strings.Split(*faultNames, ","), kind.Name)
	})
}

// listSides returns the hosts of nodeIDs and those of the other founders. Clients reach both sides.
func (c *cluster) listSides(nodeIDs []uint64) (selected, others []string) {
	for _, founder := range c.founders {
		if slices.Contains(nodeIDs, founder.nodeID) {
			selected = append(selected, formatHost(founder.nodeID))
		} else {
			others = append(others, formatHost(founder.nodeID))
		}
	}
	return selected, others
}

func (c *cluster) partitionNodes(ctx context.Context, injector *verify.Injector, nodeIDs []uint64) error {
	c.network.Partition(c.listSides(nodeIDs))
	// Twice, so that some partitions outlast the request timeouts and several epochs.
	injector.HoldFault(ctx)
	injector.HoldFault(ctx)
	c.network.Heal()
	return nil
}

func (c *cluster) partitionNodesOneWay(ctx context.Context, injector *verify.Injector, nodeIDs []uint64) error {
	c.network.PartitionOneWay(c.listSides(nodeIDs))
	injector.HoldFault(ctx)
	c.network.Heal()
	return nil
}

// flapLinks cuts random single links, and resets connections, in quick succession.
func (c *cluster) flapLinks(ctx context.Context, injector *verify.Injector, nodeIDs []uint64) error {
	const flapCount = 8
	for range flapCount {
		selected, _ := c.listSides(injector.SelectSome())
		c.network.Partition([]string{formatHost(injector.SelectLeader()[0])}, selected)
		injector.SleepUpTo(ctx, 1500*time.Millisecond)
		c.network.ResetConnections(formatHost(nodeIDs[injector.Random.IntN(len(nodeIDs))]))
		c.network.Heal()
		injector.SleepUpTo(ctx, 500*time.Millisecond)
	}
	return nil
}

// combineWithFlapping returns a fault that injects kind while links flap.
func (c *cluster) combineWithFlapping(kind verify.FaultKind) verify.FaultKind {
	inject := func(ctx context.Context, injector *verify.Injector, nodeIDs []uint64) error {
		second := verify.NewInjector(c.run, c)
		second.Random = rand.New(rand.NewPCG(injector.Random.Uint64(), 0))
		var faults errgroup.Group
		faults.Go(func() error { return c.flapLinks(ctx, second, second.SelectSome()) })
		injector.SleepUpTo(ctx, 2*time.Second)
		return errors.Join(kind.Inject(ctx, injector, nodeIDs), faults.Wait())
	}
	return verify.FaultKind{Name: kind.Name + "+flapping", SelectNodes: kind.SelectNodes, Inject: inject}
}

// killNodesInPartition leaves recent data on a bare majority, and then has the cluster restart
// with the nodes that missed it and as few of the storage nodes as possible.
func (c *cluster) killNodesInPartition(ctx context.Context, injector *verify.Injector, nodeIDs []uint64) error {
	c.network.Partition(c.listSides(nodeIDs))
	injector.HoldFault(ctx)
	storageNodes := slices.DeleteFunc(injector.SelectAll(), func(nodeID uint64) bool { return slices.Contains(nodeIDs, nodeID) })
	killErr := verify.ApplyToNodes(injector.SelectAll(), c.Kill)
	c.network.Heal()
	restartErr := verify.ApplyToNodes(slices.Concat(nodeIDs, storageNodes[len(nodeIDs):]), c.Restart)
	injector.SleepUpTo(ctx, 20*time.Second)
	return errors.Join(killErr, restartErr, verify.ApplyToNodes(storageNodes[:len(nodeIDs)], c.Restart))
}

// skewClocks sets each wall clock up to 6 hours off, for the rest of the run.
func (c *cluster) skewClocks(_ context.Context, injector *verify.Injector, nodeIDs []uint64) error {
	const maxOffset = int64(6 * time.Hour)
	for _, nodeID := range nodeIDs {
		c.machines[nodeID].clockOffset.Store(injector.Random.Int64N(2*maxOffset) - maxOffset)
	}
	return nil
}

func (c *cluster) degradeDisks(condition diskCondition) func(context.Context, *verify.Injector, []uint64) error {
	return func(ctx context.Context, injector *verify.Injector, nodeIDs []uint64) error {
		if condition == diskFailing {
			injector.AllowExit(nodeIDs)
		}
		for _, nodeID := range nodeIDs {
			c.machines[nodeID].diskCondition.Store(int32(condition))
			defer c.machines[nodeID].diskCondition.Store(int32(diskHealthy))
		}
		injector.HoldFault(ctx)
		return nil
	}
}
