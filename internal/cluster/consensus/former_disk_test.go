package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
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
				original := c.nodes[1].view.Load().session
				for _, nodeID := range []uint64{2, 3} {
					sendConflict(c, original, composeRaftID(nodeID, founderSuffix))
				}
				var err error
				c.runOnLoop(1, func(s *session) { err = s.history.checkConflicts(s.recovery.newest) })
				require.NoError(t, err)
			})
		})
	}
}
