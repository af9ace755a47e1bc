package consensus

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

// requireDivergedStoreKept checks that nodeID stops, rejoins at its next start, and raises an alarm until its old store is deleted.
func (c *testCluster) requireDivergedStoreKept(nodeID uint64) {
	c.t.Helper()
	c.waitForState(nodeID, StateFailed)
	require.ErrorIs(c.t, <-c.nodes[nodeID].Failed(), errDiverged)
	c.crashNodes(nodeID)
	c.startNodes(nodeID)
	c.waitForConvergence()
	c.waitForAlarm(nodeID, "acknowledged updates may be lost")
	require.NoError(c.t, c.nodes[nodeID].disk.Rename(testDirectory+"/diverged", "archive"))
	c.waitUntil("all alarms clear", func() bool {
		return !slices.ContainsFunc(c.listRunning(), func(other uint64) bool { return len(c.nodes[other].GetStatus().Alarms) > 0 })
	})
}

func TestNodeWithLostEntriesStopsAndKeepsItsStore(t *testing.T) {
	for _, laterKeyCount := range []int{1, 40} {
		for _, isRestarted := range []bool{true, false} {
			t.Run(fmt.Sprintf("later keys=%d/restarted=%v", laterKeyCount, isRestarted), func(t *testing.T) {
				runClusterTest(t, 3, 67, nil, func(_ *testing.T, c *testCluster) {
					formerLeader, followers := c.findRoles()
					image := c.copyDisk(followers[0])
					c.crashNodes(followers[1])
					c.writeKeys(formerLeader, 20)
					c.network.Isolate(c.nodes[formerLeader].address)
					c.rollBackNode(followers[0], image)
					c.startNodes(followers[1])
					c.restartTrustingDisks(followers...)
					c.acknowledged = nil // The operator has trusted an older image.
					c.writeKeys(followers[0], laterKeyCount)
					if isRestarted {
						c.crashNodes(formerLeader)
						c.startNodes(formerLeader)
					}
					c.network.Heal()
					c.checkRead(context.Background(), c.nodes[formerLeader].Replica)
					c.requireDivergedStoreKept(formerLeader)
				})
			})
		}
	}
}

// Both followers have forgotten or missed the former leader's term, so the two histories have equal terms.
func TestConflictingEntriesOfOneTermAreDetected(t *testing.T) {
	runClusterTest(t, 3, 68, nil, func(t *testing.T, c *testCluster) {
		rolledBack, followers := c.findRoles()
		formerLeader, stale := followers[0], followers[1]
		image := c.copyDisk(rolledBack)
		c.crashNodes(stale)
		require.NoError(t, c.nodes[rolledBack].TransferLeadership(c.newContext(waitTimeout)))
		c.writeKeys(formerLeader, 20)
		c.crashNodes(formerLeader)
		c.rollBackNode(rolledBack, image)
		c.startNodes(stale)
		c.restartTrustingDisks(rolledBack, stale)
		c.acknowledged = nil
		c.writeKeys(stale, 1)
		c.startNodes(formerLeader)
		c.requireDivergedStoreKept(formerLeader)
	})
}

// corruptLastKey flips a bit of the last acknowledged command in the newest WAL.
func (c *testCluster) corruptLastKey(disk *vfs.MemFS) {
	directory := disk.PathJoin(testDirectory, storeDirectoryName)
	names := slices.DeleteFunc(require.Value(disk.List(directory)), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	data := require.Value(disk.UnsafeGetFileDataBuffer(disk.PathJoin(directory, slices.Max(names))))
	data[bytes.Index(data, []byte(slices.Max(c.listAcknowledged())+"="))] ^= 1
}

func TestBadChecksumWaitsForPeersThatIntersectEveryMajority(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runClusterTest(t, nodeCount, 69, nil, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				damaged, stale := followers[0], followers[1:1+nodeCount/2]
				c.crashNodes(stale...)
				c.writeKeys(leader, 5)
				c.crashNodes(c.listRunning()...)
				c.corruptLastKey(c.nodes[damaged].disk)
				// The rule must outlast the start that drops the record.
				c.startNodes(damaged)
				c.crashNodes(damaged)
				c.startNodes(damaged)
				c.startNodes(stale...)
				require.ErrorIs(t, c.tryWrite(c.nodes[stale[0]].Replica, 4*recoveryGrace), context.DeadlineExceeded)
				c.waitForAlarm(stale[0], fmt.Sprint(leader))
				c.startNodes(leader)
				c.waitForConvergence()
			})
		})
	}
}

func TestOnlyVoterWithLostRecordWaitsForOperator(t *testing.T) {
	runClusterTest(t, 1, 69, nil, func(t *testing.T, c *testCluster) {
		c.writeKeys(1, 5)
		require.NoError(t, c.nodes[1].Close())
		c.crashNodes(1)
		c.corruptLastKey(c.nodes[1].disk)
		for range 2 {
			c.startNodes(1)
			require.ErrorIs(t, c.tryWrite(c.nodes[1].Replica, recoveryGrace), context.DeadlineExceeded)
			c.crashNodes(1)
		}
		c.startNodes(1)
		c.restartTrustingDisks(1)
		c.writeKeys(1, 1)
		c.crashNodes(1)
		c.startNodes(1)
		c.writeKeys(1, 1)
	})
}

func TestNodesWithBadChecksumsDoNotCountEachOthersDisks(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 7} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runClusterTest(t, nodeCount, 69, nil, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				damaged, stale := followers[:nodeCount/2], followers[nodeCount/2:]
				c.crashNodes(stale...)
				c.writeKeys(leader, 5)
				for _, nodeID := range damaged {
					require.NoError(t, c.nodes[nodeID].Close()) // Writes the watermark back, as the kernel does within seconds.
				}
				c.crashNodes(c.listRunning()...)
				for _, nodeID := range damaged {
					c.corruptLastKey(c.nodes[nodeID].disk)
				}
				c.startNodes(followers...)
				require.ErrorIs(t, c.tryWrite(c.nodes[stale[0]].Replica, 4*recoveryGrace), context.DeadlineExceeded)
				c.startNodes(leader)
				c.waitForConvergence()
			})
		})
	}
}
