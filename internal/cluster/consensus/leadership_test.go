package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/testutil/require"
)

// The timeouts of these tests are in virtual time.

func (c *testCluster) runOnLoop(nodeID uint64, call func(*session)) {
	c.t.Helper()
	s := c.nodes[nodeID].view.Load().session
	require.NoError(c.t, s.runOnLoop(s.ctx, func() error {
		call(s)
		return nil
	}))
}

func TestLeaderThatCannotReceiveIsReplacedAfterOneTimeout(t *testing.T) {
	runClusterTest(t, 5, 60, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		stopLoad := c.startLoad(4, 10*time.Millisecond)
		time.Sleep(electionTimeout + heartbeatInterval)
		c.network.PartitionOneWay(c.listAddresses(followers...), c.listAddresses(leader))
		require.NoError(t, c.tryWrite(c.nodes[followers[0]].Replica, electionTimeout+heartbeatInterval))
		c.network.Heal()
		stopLoad()
		c.waitForConvergence()
	})
}

func TestElectionThatEveryCandidateLosesIsRepeatedEarly(t *testing.T) {
	runClusterTest(t, 4, 61, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		lostTerm := c.nodes[leader].GetStatus().Term + 1
		c.crashNodes(leader)
		for _, nodeID := range followers {
			c.runOnLoop(nodeID, func(s *session) { s.stepMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()}) })
		}
		time.Sleep(electionTimeout - heartbeatInterval)
		if term := c.nodes[followers[0]].GetStatus().Term; term <= lostTerm {
			t.Fatalf("the term is %d, expected one after %d", term, lostTerm)
		}
	})
}

func TestClusterStartsWithRoundTripAboveElectionTimeout(t *testing.T) {
	const roundTripTime = 650 * time.Millisecond
	runClusterTest(t, 3, 62, nil, func(_ *testing.T, c *testCluster) {
		c.crashNodes(1, 2, 3)
		c.network.SetDelay(roundTripTime/2, roundTripTime/2)
		c.startNodes(1, 2, 3)
		c.writeKeys(1, 3)
		c.waitForConvergence()
	})
}

func TestNewLeaderThatReceivesNoReplyStepsDown(t *testing.T) {
	runClusterTest(t, 3, 63, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		successor := c.nodes[followers[0]]
		c.network.SetDelay(50*time.Millisecond, 50*time.Millisecond)
		require.NoError(t, c.nodes[leader].OfferLeadership(c.newContext(waitTimeout), followers[0]))
		c.waitUntil("the successor is elected", func() bool { return successor.GetStatus().LeaderID == followers[0] })
		c.network.PartitionOneWay(c.listAddresses(leader, followers[1]), c.listAddresses(followers[0]))
		require.True(t, successor.view.Load().leadership == nil, "the successor has committed an entry before the partition")
		time.Sleep(firstCommitTicks*electionTimeout/electionTicks + heartbeatInterval)
		require.True(t, successor.GetStatus().LeaderID != followers[0], "node %d still leads", followers[0])
	})
}
