package node

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRestartedNodeWaitsForCatchUpOnlyWithAMajority(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.stopNode(1)
		time.Sleep(startupDuration)
		receipt := c.contributeUpdate(2, 0, 0)
		c.flushEpoch(2)
		c.startNode(1)
		c.nodes[1].WaitForCatchUp(c.ctx)
		require.NoError(c, c.getCoordinator(1).CheckReady())
		if version := c.getCoordinator(1).GetStatus().Version; version < receipt.Epoch {
			c.Errorf("the node has version %d, expected at least %d", version, receipt.Epoch)
		}

		c.stopNodes()
		c.startNode(1)
		startTime := time.Now()
		c.nodes[1].WaitForCatchUp(c.ctx)
		if elapsed := time.Since(startTime); elapsed > peerDiscoveryTimeout {
			c.Errorf("a node without peers waited for %v of virtual time, expected %v", elapsed, peerDiscoveryTimeout)
		}
	})
}

func TestCatchUpTimeoutIncludesDurationOfStart(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.stopNode(1)
		options := c.options[1]
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpList && strings.HasSuffix(operation.Path, blobDirectory) {
				time.Sleep(maxCatchUpWait)
			}
			return nil
		}))
		c.options[1] = options
		c.startNode(1)
		startTime := time.Now()
		c.nodes[1].WaitForCatchUp(c.ctx)
		elapsed := time.Since(startTime)
		require.True(c, elapsed == 0, "WaitForCatchUp took %v of virtual time after a Start of %v, expected 0s", elapsed, maxCatchUpWait)
	})
}

// portDeadline applies to Start, since the HTTP port refuses every request until it returns.
const portDeadline = 20 * time.Second

func TestStartOfManyTasksOnSlowDiskPrecedesPortDeadline(t *testing.T) {
	elapsed := measureStartOfFourTasks(t, 6*time.Second)
	require.True(t, elapsed <= portDeadline, "Start took %v of virtual time, expected at most %v", elapsed, portDeadline)
}

func measureStartOfFourTasks(t *testing.T, storeOpenDuration time.Duration) (elapsed time.Duration) {
	runWithCluster(t, func(c *testCluster) {
		for _, name := range []string{"second", "third", "fourth"} {
			c.addNamedTask(name)
		}
		c.stopNode(1)
		options := c.options[1]
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpList && strings.HasSuffix(operation.Path, blobDirectory) {
				time.Sleep(storeOpenDuration)
			}
			return nil
		}))
		c.options[1] = options
		startTime := time.Now()
		c.startNode(1)
		elapsed = time.Since(startTime)
	})
	return elapsed
}
