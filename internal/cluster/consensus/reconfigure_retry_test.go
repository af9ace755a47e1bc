package consensus

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEffectiveChangeIsNotRejectedAfterRemovalOfItsSender(t *testing.T) {
	runClusterTest(t, 3, 73, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		ctx, sender := c.newContext(waitTimeout), followers[0]
		require.NoError(t, c.nodes[sender].AddMember(ctx, 4, "fourth"))
		require.NoError(t, c.nodes[leader].RemoveMember(ctx, sender))
		reconfigurer := c.nodes[leader].view.Load().session.reconfigurer

		reply := require.Value(reconfigurer.handleChange(ctx, sender, &wire.ChangeRequest{
			Type: wire.ChangeRequest_ADD, NodeId: 4, PeerAddress: "fourth",
		}))
		require.True(t, reply.Rejection == "", "a change that took effect was rejected: %s", reply.Rejection)
		reply = require.Value(reconfigurer.handleChange(ctx, sender, &wire.ChangeRequest{
			Type: wire.ChangeRequest_ADD, NodeId: 5, PeerAddress: "fifth",
		}))
		require.True(t, reply.Rejection != "", "removed node %d changed the membership", sender)
	})
}
