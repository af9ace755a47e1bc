package consensus

import (
	"context"
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

// restartPartitionedLeader restarts a leader with an uncommitted entry, and a follower that lacks missedKeyCount keys.
// It returns the result of a write to the connected majority, which includes that follower.
func (c *testCluster) restartPartitionedLeader(missedKeyCount int) error {
	leader, followers := c.findRoles()
	c.crashNodes(followers[0], followers[1])
	c.writeKeys(leader, missedKeyCount)
	c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers[2:]...))
	require.ErrorIs(c.t, c.tryWrite(c.nodes[leader].Replica, 100*time.Millisecond), context.DeadlineExceeded)
	c.crashNodes(leader)
	c.startNodes(leader, followers[1])
	return c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace)
}

func TestUncommittedEntriesOfRestartedLeaderDoNotBlockElection(t *testing.T) {
	runClusterTest(t, 5, 74, nil, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.restartPartitionedLeader(0))
		c.network.Heal()
		c.waitForConvergence()
	})
}

// The restarted nodes cannot distinguish this history from that of the previous test.
func TestRolledBackNodeCopiesCommittedEntriesOfRestartedLeader(t *testing.T) {
	runClusterTest(t, 5, 75, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.writeKeys(leader, 1)
		c.waitForConvergence()
		image := c.copyDisk(followers[1])
		c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers[2:]...))
		c.writeKeys(leader, 3)
		c.crashNodes(leader, followers[0], followers[1])
		c.nodes[followers[1]].disk = image
		c.startNodes(leader, followers[1])
		require.NoError(t, c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace))
		c.network.Heal()
		c.waitForConvergence()
	})
}

func TestSuffixFollowsOnlyMatchingEntry(t *testing.T) {
	runClusterTest(t, 3, 76, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.writeKeys(leader, 3)
		c.waitForConvergence()
		source := c.nodes[leader].view.Load().session.recovery
		last := source.store.GetLastPosition()
		reply := require.Value(source.handleSuffix(t.Context(), followers[0], &wire.Position{Term: last.Term, Index: last.Index - 1}))
		require.True(t, reply.Entries[0].GetIndex() == last.Index, "the suffix starts at index %d, expected %d", reply.Entries[0].GetIndex(), last.Index)
		for _, position := range []*wire.Position{{Term: last.Term + 1, Index: last.Index - 1}, {Term: last.Term, Index: math.MaxUint64}} {
			_, err := source.handleSuffix(t.Context(), followers[0], position)
			require.ErrorContains(t, err, "does not continue")
		}
	})
}

func TestRestartedLeaderWithCompactedLogDoesNotBlockElection(t *testing.T) {
	runClusterTest(t, 5, 74, useSmallLog, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.restartPartitionedLeader(200))
		c.network.Heal()
		c.waitForConvergence()
	})
}

// Only the former leader has the acknowledged keys, and its compaction keeps the rolled-back node from copying them.
func TestRolledBackNodeRelaysCommittedEntriesOfPartitionedLeader(t *testing.T) {
	runClusterTest(t, 5, 64, useSmallLog, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		image := c.copyDisk(followers[1])
		c.writeKeys(leader, 200)
		c.rollBackBehindPartition(leader, followers, image)
		require.NoError(t, c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace))
		c.network.Heal()
		c.waitForConvergence()
	})
}

func TestRelayedSuffixNeedsMatchingLogAndTermAndNoLeader(t *testing.T) {
	runClusterTest(t, 3, 76, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.writeKeys(leader, 3)
		c.waitForConvergence()
		target := c.nodes[followers[0]].view.Load().session.recovery
		last := target.store.GetLastPosition()
		extendLog := func(previousTerm, previousIndex, entryTerm uint64) error {
			entries := []*raftpb.Entry{{Term: &entryTerm, Index: new(previousIndex + 1)}}
			request := &raftpb.Message{From: new(composeRaftID(leader, founderSuffix)), LogTerm: &previousTerm, Index: &previousIndex, Entries: entries}
			_, err := target.handleExtend(t.Context(), followers[1], request)
			return err
		}
		require.ErrorContains(t, extendLog(last.Term, last.Index, last.Term), "has a leader")
		c.crashNodes(leader, followers[1])
		time.Sleep(recoveryGrace)
		require.ErrorContains(t, extendLog(last.Term, last.Index-1, last.Term), "does not end")
		require.ErrorContains(t, extendLog(last.Term-1, last.Index, last.Term), "does not end")
		require.ErrorContains(t, extendLog(last.Term, last.Index, last.Term+1), "earlier term")
		require.NoError(t, extendLog(last.Term, last.Index, last.Term))
		require.True(t, target.store.GetLastPosition().Index == last.Index+1, "the log ends at %v, expected index %d", target.store.GetLastPosition(), last.Index+1)
	})
}
