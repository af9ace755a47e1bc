package consensus

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/require"
)

// startCopies starts a second process for each of nodeIDs, on a copy of its disk and at another address.
// Each has a later membership in which those nodes have moved to the copies, and conflicts with every member, as after a drill.
func (c *testCluster) startCopies(nodeIDs ...uint64) (stop func()) {
	var copies []*testNode
	for _, nodeID := range nodeIDs {
		duplicate := &testNode{address: fmt.Sprint("copy", nodeID), disk: c.copyDisk(nodeID)}
		c.startMachine(nodeID, duplicate)
		copies = append(copies, duplicate)
		s, err := duplicate.getSession()
		require.NoError(c.t, err)
		// The copy's session ends if a member contradicts its disk first.
		_ = s.runOnLoop(s.ctx, func() error {
			membership := proto.CloneOf(s.membership)
			membership.Index += 100
			for _, member := range membership.Members {
				s.history.conflicts[member.NodeId] = member.VoterId
				if member.NodeId == nodeID {
					member.PeerAddress = duplicate.address
				}
			}
			if err := s.drainWorkers(); err != nil {
				return err
			}
			s.membership = membership
			s.adoptMembership(membership)
			return nil
		})
	}
	return func() {
		for _, duplicate := range copies {
			require.NoError(c.t, duplicate.transport.Close())
			require.NoError(c.t, duplicate.Close())
		}
	}
}

func (c *testCluster) requireMembershipOfCopiesIgnored(stoppedNodeIDs ...uint64) {
	original := c.nodes[1].view.Load().membership
	defer c.startCopies(2, 3)()
	c.crashNodes(stoppedNodeIDs...)
	time.Sleep(4 * recoveryGrace)
	c.runOnLoop(1, func(s *session) {
		if !proto.Equal(s.recovery.newest, original) || len(s.history.conflicts) > 0 {
			c.t.Errorf("node 1 has the membership %v and the conflicts %v", s.recovery.newest, s.history.conflicts)
		}
	})
	c.startNodes(stoppedNodeIDs...)
	c.waitForConvergence()
	for nodeID, node := range c.nodes {
		require.True(c.t, node.getRaftID() == composeRaftID(nodeID, founderSuffix), "node %d discarded its disk", nodeID)
	}
}

func TestLeaderlessMajorityIgnoresMembershipOfCopy(t *testing.T) {
	runClusterTest(t, 3, 66, nil, func(t *testing.T, c *testCluster) {
		if leader, _ := c.findRoles(); leader != 2 {
			require.NoError(t, c.nodes[leader].OfferLeadership(c.newContext(waitTimeout), 2))
		}
		time.Sleep(2 * recoveryGrace)
		c.requireMembershipOfCopiesIgnored(2)
	})
}

func TestIsolatedNodeIgnoresMembershipOfCopy(t *testing.T) {
	runClusterTest(t, 3, 66, nil, func(_ *testing.T, c *testCluster) { c.requireMembershipOfCopiesIgnored(2, 3) })
}

func TestPollOfUnconfirmedProcessIsRefused(t *testing.T) {
	runClusterTest(t, 3, 65, nil, func(t *testing.T, c *testCluster) {
		former := require.Value(transport.New(transport.Options{
			ClusterID: testClusterID, NodeID: 2, ListenAddress: "former", Network: c.network.GetHost("former"),
		}))
		defer former.Close()
		former.SetPeers(map[uint64]string{1: c.nodes[1].address})
		require.NoError(t, former.Start())
		request := &wire.PollRequest{RaftId: c.nodes[2].getRaftID(), Incarnation: &wire.Incarnation{Number: 9}}
		require.ErrorContains(t, transport.CallProto(t.Context(), former, 1, pollMethod, request, &wire.PollReply{}),
			"another process runs node 2")
	})
}

// The stored addresses of node 1 lead nowhere.
func TestStartingNodeFindsReplacedPeers(t *testing.T) {
	runClusterTest(t, 3, 64, nil, func(t *testing.T, c *testCluster) {
		c.crashNodes(1)
		c.addVoter(2, 4)
		c.addVoter(2, 5)
		c.addVoter(2, 6)
		for _, nodeID := range []uint64{2, 3} {
			c.crashNodes(nodeID)
			c.writeKeys(5, 1)
			require.NoError(t, c.nodes[4].ReplaceMember(c.newContext(waitTimeout),
				nodeID, c.addMachine(nodeID, fmt.Sprint("spare", nodeID))))
			c.startNodes(nodeID)
			c.waitForState(nodeID, StateServing)
		}
		c.startNodes(1)
		c.waitForConvergence()
	})
}
