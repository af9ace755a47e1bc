package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestConflictsOfFormerDisksStopNoMember(t *testing.T) {
	for name, sendConflict := range map[string]func(c *testCluster, s *session, raftID uint64){
		"poll": func(c *testCluster, s *session, raftID uint64) {
			require.Value(s.recovery.handlePoll(c.newContext(time.Second), extractNodeID(raftID), &wire.PollRequest{
				RaftId: raftID, Incarnation: &wire.Incarnation{Number: 9}, History: &wire.History{ConflictingRaftIds: []uint64{s.raftID}},
			}))
		},
		"append": func(c *testCluster, _ *session, raftID uint64) {
			c.runOnLoop(1, func(s *session) {
				term := new(s.raft.BasicStatus().GetTerm() + 1)
				if s.history.verifyMessage(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &raftID, Term: term, LogTerm: term, Index: new(s.applied.Position.GetIndex())}) {
					c.t.Error("a conflicting message was accepted")
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 65, nil, func(t *testing.T, c *testCluster) {
				for _, nodeID := range []uint64{2, 3} {
					c.wipeNodes(nodeID)
					c.waitForState(nodeID, StateServing)
					c.waitForConvergence()
				}
				time.Sleep(recoveryGrace)
				original := c.nodes[1].view.Load().session
				for _, nodeID := range []uint64{2, 3} {
					sendConflict(c, original, composeRaftID(nodeID, founderSuffix))
				}
				var err error
				c.runOnLoop(1, func(s *session) { err = s.history.checkConflicts(s.recovery.newest) })
				require.NoError(t, err)
				conflictTime := time.Now()
				c.waitUntil("node 1 has polled the registered addresses", func() (hasPolled bool) {
					c.runOnLoop(1, func(s *session) {
						hasPolled = !s.recovery.answers[2].receivedAt.Before(conflictTime) && !s.recovery.answers[3].receivedAt.Before(conflictTime)
					})
					return hasPolled
				})
			})
		})
	}
}

// adoptsMembershipOfCopy reports whether node 1 adopts the membership in a poll of a cluster's copy, which has moved node 3.
func (c *testCluster) adoptsMembershipOfCopy() (isAdopted bool) {
	view := c.nodes[1].view.Load()
	membership := proto.CloneOf(view.membership)
	membership.Index += 100
	moved := membership.FindMember(3)
	moved.PeerAddress = "copy3"
	// The confirmation of the sender fails in any case.
	_, _ = view.session.recovery.handlePoll(c.newContext(time.Second), 3, &wire.PollRequest{RaftId: moved.VoterId, Incarnation: &wire.Incarnation{Number: 9}, Membership: membership})
	c.runOnLoop(1, func(s *session) { isAdopted = s.recovery.newest.Index == membership.Index })
	return isAdopted
}

func TestLeaderlessMajorityIgnoresMembershipOfCopy(t *testing.T) {
	runClusterTest(t, 3, 66, nil, func(t *testing.T, c *testCluster) {
		if leader, _ := c.findRoles(); leader != 2 {
			require.NoError(t, c.nodes[leader].OfferLeadership(c.newContext(waitTimeout), 2))
		}
		time.Sleep(2 * recoveryGrace)
		c.crashNodes(2)
		time.Sleep(time.Millisecond)
		require.True(xfail.Mark(t), !c.adoptsMembershipOfCopy(), "node 1 adopted the copy's membership after the leader's crash")
	})
}

func TestIsolatedNodeIgnoresMembershipOfCopy(t *testing.T) {
	runClusterTest(t, 3, 66, nil, func(t *testing.T, c *testCluster) {
		c.findRoles()
		c.crashNodes(2, 3)
		time.Sleep(2 * recoveryGrace)
		require.True(xfail.Mark(t), !c.adoptsMembershipOfCopy(), "node 1 adopted the copy's membership")
	})
}
