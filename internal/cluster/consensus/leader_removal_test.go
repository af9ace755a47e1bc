package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The link check of the epochs returns the leadership to the node with the best links, which can be the one to remove.
func TestRemovalEndsAlthoughLeadershipReturnsToRemovedNode(t *testing.T) {
	const preparationDuration, returnDelay = 2 * time.Second, 500 * time.Millisecond
	configure := func(options *Options) {
		options.PrepareToReconfigure = func(ctx context.Context) error {
			syncutil.Sleep(ctx, preparationDuration)
			return ctx.Err()
		}
	}
	runClusterTest(t, 4, 78, configure, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		ctx := c.newContext(waitTimeout)
		for _, nodeID := range followers {
			replica := c.nodes[nodeID].Replica
			go func() {
				for syncutil.Sleep(ctx, returnDelay) {
					_ = replica.OfferLeadership(ctx, leader) // A follower ignores it.
				}
			}()
		}
		require.NoError(t, c.nodes[followers[0]].RemoveMember(ctx, leader))
		c.crashNodes(leader)
		c.requireVoters(followers...)
	})
}

func TestRemovedLeaderIsReplacedWithinElectionTimeout(t *testing.T) {
	runClusterTest(t, 4, 79, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.proposeOwnRemoval(leader)
		c.waitForState(leader, StateRemoved)
		require.NoError(t, c.tryWrite(c.nodes[followers[0]].Replica, electionTimeout))
	})
}

// The running followers need the removed node's vote, since they do not know that its removal is committed.
func TestElectionFollowsRemovalOfLeaderThatOnlyItHasApplied(t *testing.T) {
	runClusterTest(t, 4, 80, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(followers[0])
		c.network.PartitionOneWay(c.listAddresses(followers...), c.listAddresses(leader))
		c.proposeOwnRemoval(leader)
		time.Sleep(heartbeatInterval)
		c.network.Heal()
		c.network.PartitionOneWay(c.listAddresses(leader), c.listAddresses(followers...))
		c.waitForState(leader, StateRemoved)
		c.network.ResetConnections(c.nodes[leader].address)
		require.True(t, !slices.ContainsFunc(followers[1:], func(nodeID uint64) bool {
			return c.nodes[nodeID].view.Load().membership.FindMember(leader) == nil
		}), "a follower has applied the removal")
		c.network.Heal()
		c.writeKeys(followers[1], 1)
	})
}

func (c *testCluster) proposeOwnRemoval(leader uint64) {
	c.runOnLoop(leader, func(s *session) {
		next := require.Value(planChange(s.membership, &wire.ChangeRequest{Type: wire.ChangeRequest_REMOVE, NodeId: leader}))
		if err := s.raft.ProposeConfChange(require.Value(buildConfChange(s.membership, next))); err != nil {
			c.t.Error(err)
		}
	})
}
