package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRemovalCountsOnlyDisksThatAcknowledge(t *testing.T) {
	for _, fault := range []string{"empty disk", "full disk", "full disk after the preparation"} {
		t.Run(fault, func(t *testing.T) {
			var emptyNodeID uint64
			var failingNode atomic.Pointer[testNode]
			configure := func(options *Options) {
				if options.NodeID == emptyNodeID {
					options.Peers = nil // Delays the join.
				}
				options.PrepareToReconfigure = func(context.Context) error {
					if node := failingNode.Load(); node != nil {
						node.setDiskFault(failWrites)
					}
					return nil
				}
			}
			runClusterTest(t, 3, 70, configure, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				switch fault {
				case "empty disk":
					emptyNodeID = followers[0]
					c.wipeNodes(emptyNodeID)
					c.nodes[emptyNodeID].setDiskFault(failWrites)
					time.Sleep(3 * heartbeatInterval)
				case "full disk":
					c.nodes[followers[0]].setDiskFault(failWrites)
				default:
					failingNode.Store(c.nodes[followers[0]])
				}
				require.ErrorIs(t, c.nodes[leader].RemoveMember(c.newContext(waitTimeout), followers[1]), ErrRejected)
				require.ErrorIs(t, c.nodes[leader].ReplaceMember(c.newContext(waitTimeout), followers[1], "elsewhere"), ErrRejected)
				c.writeKeys(leader, 1)
			})
		})
	}
}

// An earlier change takes effect during the quorum check, which would otherwise reject the plan.
func TestChangeThatTakesEffectIsNotRejected(t *testing.T) {
	runClusterTest(t, 3, 72, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(followers[0])
		c.runOnLoop(followers[1], func(s *session) {
			s.log.queueTask(func() error {
				time.Sleep(electionTimeout / 2)
				return nil
			})
		})
		request := &wire.ChangeRequest{Type: wire.ChangeRequest_REPLACE, NodeId: followers[1], PeerAddress: "elsewhere"}
		s := c.nodes[leader].view.Load().session
		current := s.view.Load().membership
		next := require.Value(planChange(current, request))
		earlier := require.Value(planChange(current, &wire.ChangeRequest{Type: wire.ChangeRequest_ADD, NodeId: 4, PeerAddress: "node4"}))
		c.runOnLoop(leader, func(s *session) {
			if err := s.raft.ProposeConfChange(require.Value(buildConfChange(current, earlier))); err != nil {
				t.Error(err)
			}
		})
		require.NoError(t, s.reconfigurer.checkQuorumAfter(c.newContext(waitTimeout), current, next, request))
	})
}
