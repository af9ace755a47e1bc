package node

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runWithManyHeldGroups has the update of each marker held, in far more groups than the step limit of one for each voter.
func runWithManyHeldGroups(t *testing.T, configure func(*Options), test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(o *Options) { o.EpochInterval, o.StepBytes, o.Grouping.InitialSeeds = time.Second, 1<<30, 64 })
		c.configureNodes(configure)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		for marker := range testParameterCount {
			c.contributeUpdate(1, marker, marker)
		}
		time.Sleep(3 * time.Second)
		test(c)
	})
}

// expectStepLimit fails if an epoch of the next minute steps more than one group for each voter.
func (c *testCluster) expectStepLimit() {
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	maxGroupCount := 0
	_, _ = c.getCoordinator(1).Ledger.WaitForView(ctx, func(view *ledger.View) bool {
		isStepped := map[uint64]bool{}
		for _, update := range view.SealedUpdates {
			isStepped[update.Group] = true
		}
		maxGroupCount = max(maxGroupCount, len(isStepped))
		return false
	})
	if maxGroupCount == 0 || maxGroupCount > testNodeCount {
		c.Errorf("the largest epoch steps %d groups, expected 1 to %d", maxGroupCount, testNodeCount)
	}
}

func TestSealBeforeCatalogLoadRespectsStepLimit(t *testing.T) {
	var isSlow atomic.Bool
	delayBlobReads := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, blobDirectory) {
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})
	runWithManyHeldGroups(t, func(o *Options) { o.FS = errorfs.Wrap(o.FS, delayBlobReads) }, func(c *testCluster) {
		c.stopNodes()
		isSlow.Store(true)
		var starts sync.WaitGroup
		var mutex sync.Mutex
		for id, options := range c.options {
			starts.Go(func() {
				node := require.Value(Start(options))
				mutex.Lock()
				defer mutex.Unlock()
				c.nodes[id] = node
			})
		}
		starts.Wait()
		c.network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		c.expectStepLimit()
		isSlow.Store(false)
		c.flushEpoch(1)
		c.expectUpdateCounts(testParameterCount, testParameterCount)
	})
}

func TestConcurrentErasuresRespectStepLimit(t *testing.T) {
	runWithManyHeldGroups(t, func(*Options) {}, func(c *testCluster) {
		c.network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		var running sync.WaitGroup
		running.Go(c.expectStepLimit)
		for marker := range testParameterCount {
			running.Go(func() {
				node, clientID := c.getCoordinator(1), fmt.Sprint("client", marker)
				group := require.Value(node.GetLatestReceipt(c.ctx, clientID)).Group
				require.NoError(c, node.EraseClient(c.ctx, clientID))
				if weight := c.readWorkingModel(group)[marker]; weight <= 0 {
					c.Errorf("the erasure of %s returned while its update was held", clientID)
				}
			})
		}
		running.Wait()
		c.expectUpdateCounts(testParameterCount, testParameterCount)
	})
}
