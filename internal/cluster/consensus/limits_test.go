package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestRollbackWithSilentPeerLosesNoEntry(t *testing.T) {
	runClusterTest(t, 3, 73, nil, func(t *testing.T, c *testCluster) {
		_, rolledBack, stale := c.commitOnTwoOfThree()
		c.startNodes(rolledBack, stale)
		var loss error
		if node := c.nodes[stale]; node.WaitForRead(c.newContext(waitTimeout)) == nil && require.Value(node.Get([]byte(c.listAcknowledged()[0]))) == nil {
			loss = errors.New("a linearizable read lacks an acknowledged key")
		}
		require.NoError(xfail.Mark(t), loss)
	})
}

func TestUncommittedMembershipChangeOfRestartedLeaderDoesNotBlockElection(t *testing.T) {
	runClusterTest(t, 5, 74, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(followers[0], followers[1])
		c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers[2:]...))
		current := c.nodes[leader].view.Load()
		next := require.Value(planChange(current.membership, &wire.ChangeRequest{Type: wire.ChangeRequest_ADD, NodeId: 6, PeerAddress: "node6"}))
		require.NoError(t, current.session.reconfigurer.proposeChange(t.Context(), current.membership, next))
		c.crashNodes(leader)
		c.startNodes(leader, followers[1])
		err := c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace)
		require.NoError(xfail.Mark(t), err)
	})
}

func TestIsolatedImageFromBeforeGrowthAcknowledgesNothing(t *testing.T) {
	runClusterTest(t, 1, 66, clearPeersOfFirstNode, func(t *testing.T, c *testCluster) {
		c.nodes[1].disk = c.growAndCrashFounder()
		c.network.Isolate(c.nodes[1].address)
		c.startNodes(1)
		time.Sleep(2 * recoveryGrace)
		err := c.tryWrite(c.nodes[1].Replica, recoveryGrace)
		require.True(xfail.Mark(t), err != nil, "the second cluster acknowledged a write")
	})
}
