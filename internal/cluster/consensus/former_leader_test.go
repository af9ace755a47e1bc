package consensus

import (
	"context"
	"testing"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The former leader's entry may be committed, so the election waits for that node or for enough other answers.
func TestUncommittedMembershipChangeOfRestartedLeaderOnlyDelaysElection(t *testing.T) {
	for name, endFault := range map[string]func(c *testCluster, leader, stopped uint64){
		"partition ends": func(c *testCluster, _, _ uint64) { c.network.Heal() },
		"another voter answers instead": func(c *testCluster, leader, stopped uint64) {
			c.crashNodes(leader)
			c.startNodes(stopped)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 5, 74, nil, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				c.crashNodes(followers[0], followers[1])
				c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers[2:]...))
				current := c.nodes[leader].view.Load()
				next := require.Value(planChange(current.membership, &wire.ChangeRequest{
					Type: wire.ChangeRequest_ADD, NodeId: 6, PeerAddress: "node6",
				}))
				require.NoError(t, current.session.reconfigurer.proposeChange(t.Context(), current.membership, next))
				c.crashNodes(leader)
				c.startNodes(leader, followers[1])
				require.ErrorIs(t, c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace), context.DeadlineExceeded)
				endFault(c, leader, followers[0])
				require.NoError(t, c.tryWrite(c.nodes[followers[2]].Replica, 4*recoveryGrace))
			})
		})
	}
}
