package faulttest

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/tools/verify"
)

var isEveryStep = flag.Bool("every-step", false, "crash at every step, not at a sample of them")

// procedure is a sequence of steps that is run once for each crash point.
type procedure struct {
	name string
	// execute may fail: the crash interrupts it.
	execute  func(ctx context.Context, c *cluster)
	includes func(step) bool
}

const wipedNodeID = 1

func listProcedures() []procedure {
	includeAll := func(step) bool { return true }
	return []procedure{
		{"accept", func(_ context.Context, c *cluster) { c.run.SendUpdate(c.injector.Random) }, includeAll},
		{"publish", func(ctx context.Context, c *cluster) { _, _ = c.admin.Flush(ctx, api.FlushRequest{}) }, includeAll},
		{"merge", func(ctx context.Context, c *cluster) { _ = c.run.Operate(ctx, c.run.ChooseOperation()) }, includeAll},
		{"snapshot", rejoinWipedNode, func(s step) bool { return s.nodeID == wipedNodeID && s.disk != nil }},
		{"collection", func(ctx context.Context, _ *cluster) { syncutil.Sleep(ctx, 10*config.DefaultEpochInterval) }, isCollectionStep},
	}
}

func rejoinWipedNode(ctx context.Context, c *cluster) {
	m := c.machines[wipedNodeID]
	c.stopMachine(wipedNodeID)
	m.disk = vfs.NewCrashableMem()
	if m.startProcess() != nil {
		return
	}
	for ctx.Err() == nil && m.process.Load().node.Coordinator.CheckReady() != nil {
		syncutil.Sleep(ctx, time.Millisecond)
	}
}

// isCollectionStep reports whether s creates, renames or removes a segment file of payloads or blobs.
func isCollectionStep(s step) bool {
	return s.disk != nil && strings.HasSuffix(s.disk.Path, ".segment") &&
		(s.disk.Kind == errorfs.OpCreate || s.disk.Kind == errorfs.OpRemove ||
			s.disk.Kind == errorfs.OpRename || s.disk.Kind == errorfs.OpReuseForWrite)
}

// TestCrashAtStep cuts the power just before the n-th write of a procedure, for n = 1, 2, ... until the
// procedure ends first. It cuts either the writing node's power or that of all nodes. 3 nodes store whole copies, and 5 store fragments.
func TestCrashAtStep(t *testing.T) {
	for _, p := range listProcedures() {
		for _, nodeCount := range []int{3, 5} {
			for _, crashesAll := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/nodes=%d/all=%t", p.name, nodeCount, crashesAll), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { crashAtEachStep(t, p, nodeCount, crashesAll) })
				})
			}
		}
	}
}

func crashAtEachStep(t *testing.T, p procedure, nodeCount int, crashesAll bool) {
	c := startCluster(t, nodeCount, verify.Options{Seed: *firstSeed, Rate: 0.5, Duration: time.Hour})
	// The reviewer needs signatures before it can split a group.
	for range 200 {
		c.run.SendUpdate(c.injector.Random)
	}
	crashCount := 0
	for stepNumber := int64(1); ; stepNumber++ {
		if !*isEveryStep {
			stepNumber += stepNumber / 2 * 3
		}
		hasCrashed := false
		fault := verify.FaultKind{
			Name:        fmt.Sprintf("crash at step %d", stepNumber),
			SelectNodes: (*verify.Injector).SelectAll,
			Inject: func(_ context.Context, injector *verify.Injector, nodeIDs []uint64) error {
				// The procedure then has unpublished updates to lose.
				for range 3 {
					c.run.SendUpdate(injector.Random)
				}
				var err error
				hasCrashed, err = c.crashAtStep(p, stepNumber, crashesAll, nodeIDs)
				return err
			},
		}
		if !c.injector.InjectFault(t.Context(), fault) || !hasCrashed {
			break
		}
		crashCount++
	}
	c.checkHistory(t)
	if t.Logf("crashed at %d steps", crashCount); crashCount == 0 {
		t.Error("the procedure had no step")
	}
}

// crashAtStep executes p, and restarts the nodes that crashed. It reports whether p reached stepNumber.
func (c *cluster) crashAtStep(p procedure, stepNumber int64, crashesAll bool, nodeIDs []uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	var stepCount atomic.Int64
	crashed := make(chan struct{})
	observe := func(s step) {
		if !p.includes(s) || stepCount.Add(1) != stepNumber {
			return
		}
		for _, nodeID := range nodeIDs {
			if crashesAll || nodeID == s.nodeID {
				c.machines[nodeID].process.Load().cutPower()
			}
		}
		close(crashed)
		cancel()
	}
	c.stepObserver.Store(&observe)
	executed := make(chan struct{})
	go func() {
		p.execute(ctx, c)
		close(executed)
	}()
	select {
	case <-crashed:
	case <-executed:
	}
	c.stepObserver.Store(nil)
	// The node that the procedure starts has started, or failed to, once all goroutines block.
	time.Sleep(time.Second)
	err := verify.ApplyToNodes(nodeIDs, func(nodeID uint64) error {
		if c.IsRunning(nodeID) || stepCount.Load() < stepNumber {
			return nil
		}
		return c.Restart(nodeID)
	})
	select {
	case <-executed:
	case <-time.After(recoveryTimeout):
		err = fmt.Errorf("%s did not end within %v", p.name, recoveryTimeout)
	}
	return stepCount.Load() >= stepNumber, err
}
