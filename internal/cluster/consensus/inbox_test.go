package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestHeartbeatResponsesDoNotMultiplyAProbe(t *testing.T) {
	runClusterTest(t, 3, 1, nil, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.findRoles()
		leader, follower := c.nodes[leaderID].view.Load(), c.nodes[followerIDs[0]].view.Load().session
		c.crashNodes(followerIDs[0])
		c.writeKeys(leaderID, 10)
		response := &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: &follower.raftID, To: &leader.session.raftID, Term: &leader.term,
		}
		envelope := inboundEnvelope{
			incarnationNumber: follower.incarnation.Number, messages: slices.Repeat([]*raftpb.Message{response}, 100),
		}
		// The second burst shows that a lost probe is repeated.
		for burst := range 2 {
			time.Sleep(2 * time.Second)
			var queuedCount int
			require.NoError(t, leader.session.runOnLoop(t.Context(), func() error {
				leader.session.flushOutbox()
				leader.session.inbox.stepEnvelope(envelope)
				leader.session.processReady()
				queuedCount = len(leader.session.outbox.queues[follower.raftID])
				return nil
			}))
			if queuedCount != 1 {
				t.Errorf("burst %d queued %d messages, expected 1", burst, queuedCount)
			}
		}
		c.startNodes(followerIDs[0])
		c.waitForConvergence()
	})
}
