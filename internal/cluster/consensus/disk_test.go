package consensus

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (n *testNode) setDiskFault(fault func(errorfs.Op) error) { n.diskFault.Store(&fault) }

func failWrites(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate {
		return syscall.ENOSPC
	}
	return nil
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runClusterTest(t, nodeCount, 50, nil, func(t *testing.T, c *testCluster) {
				c.writeKeys(1, 3)
				for _, node := range c.nodes {
					node.setDiskFault(failWrites)
				}
				for _, nodeID := range c.listRunning() {
					if c.tryWrite(c.nodes[nodeID].Replica, 3*time.Second) == nil {
						t.Fatalf("node %d acknowledged a write on full disks", nodeID)
					}
				}
				// A process that starts on a full disk also waits for space.
				c.crashNodes(1)
				c.startNodes(1)
				c.waitForAlarm(1, "no space left")
				for _, node := range c.nodes {
					node.diskFault.Store(nil)
				}
				c.waitForConvergence()
				for nodeID, node := range c.nodes {
					c.writeKeys(nodeID, 1)
					if node.countDiscards() != 0 {
						t.Fatalf("node %d discarded a disk that was only full", nodeID)
					}
				}
			})
		})
	}
}

func TestFailedSyncIsNeverAcknowledged(t *testing.T) {
	runClusterTest(t, 3, 51, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(followers[1])
		c.nodes[followers[0]].setDiskFault(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, c.tryWrite(c.nodes[leader].Replica, 5*time.Second), context.DeadlineExceeded)
		require.ErrorIs(t, <-c.nodes[followers[0]].Failed(), syscall.EIO)
	})
}

// The disk fails at each write in turn, from opening an empty store through
// installing a snapshot to promotion.
func TestDiskFailureAtEveryStepOfRejoin(t *testing.T) {
	runClusterTest(t, 3, 52, nil, func(t *testing.T, c *testCluster) {
		c.writeKeys(1, 10)
		for failingStep := int64(1); ; failingStep++ {
			_, followers := c.findRoles()
			node := c.nodes[followers[0]]
			var stepCount atomic.Int64
			node.setDiskFault(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && stepCount.Add(1) == failingStep {
					return syscall.ENOSPC
				}
				return nil
			})
			c.wipeNodes(followers[0])
			c.waitUntil("the node fails or votes", func() bool {
				return stepCount.Load() >= failingStep || node.GetStatus().State == StateServing
			})
			node.diskFault.Store(nil)
			if stepCount.Load() < failingStep {
				t.Logf("a rejoin has %d disk writes", stepCount.Load())
				return
			}
			c.crashNodes(followers[0])
			c.startNodes(followers[0])
			c.waitForConvergence()
			if node.countDiscards() != 0 {
				t.Fatalf("the failure of write %d left a store that was discarded", failingStep)
			}
		}
	})
}

// flipBit inverts a bit at fraction of the length of each of the store's files
// whose name contains pattern. Some of them may be obsolete.
func flipBit(t *testing.T, disk *vfs.MemFS, pattern string, fraction float64) {
	directory := disk.PathJoin(testDirectory, storeDirectoryName)
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(name, pattern) {
			data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(directory, name))
			require.NoError(t, err)
			if len(data) > 0 {
				data[int(fraction*float64(len(data)))] ^= 0x10
			}
		}
	}
}

func TestBitFlipIsRepaired(t *testing.T) {
	for _, pattern := range []string{".log", ".sst", "MANIFEST"} {
		for _, fraction := range []float64{0.01, 0.3, 0.6, 0.99} {
			t.Run(fmt.Sprint(pattern, "/", fraction), func(t *testing.T) {
				runClusterTest(t, 3, 53, useSmallLog, func(t *testing.T, c *testCluster) {
					// A restart moves the WAL to an sstable.
					for _, isLast := range []bool{false, true} {
						c.writeKeys(3, 200)
						c.crashNodes(3)
						if isLast {
							flipBit(t, c.nodes[3].disk, pattern, fraction)
						}
						c.startNodes(3)
					}
					c.writeKeys(1, 1)
					time.Sleep(recoveryGrace)
					c.waitForConvergence()
					// The end of a file may be a torn tail or an unused footer field.
					if fraction < 0.5 && c.nodes[3].countDiscards() != 1 {
						t.Fatalf("the node discarded its disk %v times, expected 1", c.nodes[3].countDiscards())
					}
				})
			})
		}
	}
}

func TestLeaderWithStalledDiskTransfersLeadership(t *testing.T) {
	runClusterTest(t, 3, 54, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		resume := make(chan struct{})
		c.runOnLoop(leader, func(s *session) { s.log.queueTask(func() error { return s.waitForSignal(s.ctx, resume) }) })
		// The followers commit without the leader's disk.
		require.NoError(t, c.tryWrite(c.nodes[followers[0]].Replica, 100*time.Millisecond))
		c.waitUntil("another node leads", func() bool {
			current := c.nodes[followers[0]].GetStatus().LeaderID
			return current != leader && current != 0
		})
		close(resume)
		c.waitForConvergence()
	})
}

// Pebble ingests a snapshot by hard links, and copies the files where there are none.
func TestSnapshotIsInstalledWithoutHardLinks(t *testing.T) {
	for _, linkError := range []error{syscall.ENOTSUP, syscall.EPERM} {
		t.Run(linkError.Error(), func(t *testing.T) {
			runClusterTest(t, 3, 1, nil, func(_ *testing.T, c *testCluster) {
				c.writeKeys(1, 3)
				c.nodes[3].diskFault.Store(new(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpLink {
						return linkError
					}
					return nil
				}))
				c.wipeNodes(3)
				c.waitForConvergence()
			})
		})
	}
}

func TestStoreThatFailsBeforeStartIsClosed(t *testing.T) {
	runClusterTest(t, 3, 55, nil, func(t *testing.T, c *testCluster) {
		c.crashNodes(3)
		node := c.nodes[3]
		c.openMachine(3, node)
		c.running[3] = node.Replica
		opened := node.view.Load().session.store
		node.setDiskFault(failWrites)
		require.ErrorIs(t, opened.Sync(), syscall.ENOSPC)
		c.waitForState(3, StateRecovering)
		_, err := opened.NewSnapshot()
		require.ErrorIs(t, err, store.ErrClosed)
		node.diskFault.Store(nil)
		node.Start()
		c.waitForConvergence()
	})
}
