package consensus

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestProcessOnCopiedDiskDoesNotDisplaceMember(t *testing.T) {
	for _, copiedNodeIDs := range [][]uint64{{2}, {1, 2, 3}} {
		t.Run(fmt.Sprint(copiedNodeIDs), func(t *testing.T) {
			runClusterTest(t, 3, 60, nil, func(t *testing.T, c *testCluster) {
				c.writeKeys(1, 3)
				for _, nodeID := range copiedNodeIDs {
					duplicate := &testNode{address: fmt.Sprint("copy", nodeID), disk: c.copyDisk(nodeID)}
					c.startMachine(nodeID, duplicate)
					defer duplicate.Close()
					defer duplicate.transport.Close()
				}
				time.Sleep(2 * recoveryGrace)
				c.writeKeys(2, 1)
				// A copy must not displace a member that is down either.
				c.crashNodes(2)
				time.Sleep(recoveryGrace)
				c.startNodes(2)
				c.waitForConvergence()
				for nodeID, node := range c.nodes {
					if node.getRaftID() != composeRaftID(nodeID, founderSuffix) {
						t.Errorf("node %d discarded its disk", nodeID)
					}
				}
			})
		})
	}
}

func (c *testCluster) addVoter(throughNodeID, nodeID uint64) {
	c.t.Helper()
	require.NoError(c.t, c.nodes[throughNodeID].AddMember(c.newContext(waitTimeout),
		nodeID, c.addMachine(nodeID, fmt.Sprint("node", nodeID))))
	c.startNodes(nodeID)
	c.waitForState(nodeID, StateServing)
}

func (c *testCluster) removeVoter(throughNodeID, nodeID uint64) {
	c.t.Helper()
	require.NoError(c.t, c.nodes[throughNodeID].RemoveMember(c.newContext(waitTimeout), nodeID))
	c.crashNodes(nodeID)
}

func TestNodeRejoinsAfterAllItsPeersWereExchanged(t *testing.T) {
	runClusterTest(t, 3, 61, nil, func(_ *testing.T, c *testCluster) {
		c.crashNodes(1)
		c.addVoter(2, 4)
		c.addVoter(2, 5)
		c.removeVoter(4, 2)
		c.removeVoter(4, 3)
		c.writeKeys(4, 3)
		c.startNodes(1)
		c.waitForConvergence()
	})
}

func TestNodeVotesForMemberThatWasAddedInItsAbsence(t *testing.T) {
	runClusterTest(t, 3, 62, nil, func(_ *testing.T, c *testCluster) {
		c.crashNodes(1)
		c.addVoter(2, 4)
		c.removeVoter(4, 2)
		c.crashNodes(3)
		c.startNodes(1)
		c.restartTrustingDisks(1)
		c.writeKeys(1, 1)
	})
}

func TestUncommittedEntriesOfPartitionedLeaderDoNotBlockElection(t *testing.T) {
	runClusterTest(t, 5, 63, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(followers[0], followers[1])
		c.writeKeys(leader, 3)
		c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers[2:]...))
		require.ErrorIs(t, c.tryWrite(c.nodes[leader].Replica, 100*time.Millisecond), context.DeadlineExceeded)
		c.startNodes(followers[1])
		c.writeKeys(followers[2], 1)
		c.network.Heal()
		c.waitForConvergence()
	})
}

// rollBackBehindPartition restarts followers[1] from image.
// Only leader, which cannot send to followers[2:], then holds the last committed entries.
func (c *testCluster) rollBackBehindPartition(leader uint64, followers []uint64, image *vfs.MemFS) {
	c.network.PartitionOneWay(c.listAddresses(leader, followers[0], followers[1]), c.listAddresses(followers[2:]...))
	time.Sleep(recoveryGrace)
	c.writeKeys(leader, 3)
	c.crashNodes(followers[0], followers[1])
	time.Sleep(recoveryGrace)
	c.network.Heal()
	c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers[2:]...))
	c.nodes[followers[1]].disk = image
	c.startNodes(followers[1])
}

// The former leader answers polls without a quorum, and only it has the acknowledged keys.
func TestCommittedEntriesOfPartitionedLeaderSetFloor(t *testing.T) {
	runClusterTest(t, 5, 64, useSmallLog, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		image := c.copyDisk(followers[1])
		c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers[2:]...))
		time.Sleep(recoveryGrace)
		c.writeKeys(leader, 200)
		c.rollBackBehindPartition(leader, followers, image)
		require.ErrorIs(t, c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace), context.DeadlineExceeded)
		c.network.Heal()
		c.waitForConvergence()
	})
}

// The rolled-back node cannot tell this history from one in which the entries are uncommitted, so the election waits in both.
func TestEntriesOfRestartedLeaderSetFloor(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		t.Run(fmt.Sprint("committed=", isCommitted), func(t *testing.T) {
			runClusterTest(t, 5, 75, nil, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				image := c.copyDisk(followers[1])
				if !isCommitted {
					c.network.Partition(c.listAddresses(leader), c.listAddresses(followers[:2]...))
				}
				c.network.Partition(c.listAddresses(leader), c.listAddresses(followers[2:]...))
				err := c.tryWrite(c.nodes[leader].Replica, 100*time.Millisecond)
				require.True(t, (err == nil) == isCommitted, "the write returned the error %v", err)
				c.crashNodes(leader, followers[0], followers[1])
				// Heal would otherwise deliver the held entry to followers[2:], if their readers run before the next Partition.
				c.network.ResetConnections(c.nodes[leader].address)
				c.network.Heal()
				synctest.Wait()
				c.network.Partition(c.listAddresses(leader), c.listAddresses(followers[2:]...))
				c.nodes[followers[1]].disk = image
				c.startNodes(leader, followers[1])
				require.ErrorIs(t, c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace), context.DeadlineExceeded)
				c.network.Heal()
				c.waitForConvergence()
			})
		})
	}
}
