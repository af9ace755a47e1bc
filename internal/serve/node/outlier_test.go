package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The clock of these tests is simulated.

func (c *testCluster) setNodeDelay(id uint64, delay time.Duration) {
	c.network.SetHostDelay(fmt.Sprint("host", id), delay)
}

func (c *testCluster) getLeaderID() uint64 { return c.getCoordinator(1).GetStatus().LeaderID }

// expectStableLeader fails if any node refuses requests, or the term changes, within a minute.
func (c *testCluster) expectStableLeader() {
	c.Helper()
	term := c.nodes[1].ledger.Replica.GetStatus().Term
	for range 60 {
		time.Sleep(time.Second)
		for id := range c.nodes {
			require.NoError(c, c.getCoordinator(id).CheckReady())
		}
	}
	actual := c.nodes[1].ledger.Replica.GetStatus().Term
	require.True(c, actual == term, "the term is %d, expected %d", actual, term)
}

func TestOnlyNodesFarSlowerThanTheMajorityStopLeadingAndServing(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodeCount, baseDelay := 3+random.Uint64N(6), time.Duration(random.Int64N(int64(5*time.Millisecond)))
		slowDelay := 70*time.Millisecond + time.Duration(random.Int64N(int64(100*time.Millisecond)))
		t.Run(fmt.Sprint(nodeCount, "_nodes_", baseDelay, "_", slowDelay), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, nodeCount)
				c.network.SetDelay(baseDelay/2, baseDelay)
				c.formatNodes()
				c.startNodes()
				slowID := c.getLeaderID()
				c.setNodeDelay(slowID, slowDelay)
				time.Sleep(6 * time.Second)
				leaderID := c.getLeaderID()
				require.True(t, leaderID != slowID && leaderID != 0, "the leader is %d, expected another than %d", leaderID, slowID)
				c.expectCode(c.getCoordinator(slowID).CheckReady(), api.CodeUnavailable)
				for id := range c.nodes {
					require.True(t, id == slowID || c.getCoordinator(id).CheckReady() == nil, "the fast node %d is not ready", id)
				}

				// Once all nodes are as slow, or as fast, none is an outlier.
				for _, delay := range []time.Duration{slowDelay / 2, 0} {
					for id := range c.nodes {
						c.setNodeDelay(id, delay)
					}
					time.Sleep(10 * time.Second)
					c.expectStableLeader()
					require.True(t, c.getLeaderID() == leaderID, "the leader is %d, expected %d", c.getLeaderID(), leaderID)
				}
			})
		})
	}
}

func TestDistantNodeServesButDoesNotLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.setNodeDelay(4, 40*time.Millisecond)
		c.formatNodes()
		c.startNodes()
		require.NoError(t, c.nodes[c.getLeaderID()].ledger.Replica.OfferLeadership(c.ctx, 4))
		time.Sleep(400 * time.Millisecond)
		require.True(t, c.nodes[1].ledger.Replica.GetStatus().Term > 1, "the distant node never led")
		time.Sleep(10 * time.Second)
		require.True(t, c.getLeaderID() != 4, "the distant node still leads")
		c.expectStableLeader()
	})
}

func TestBriefDelayChangesNoLeader(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		leaderID := c.getLeaderID()
		c.setNodeDelay(leaderID, 100*time.Millisecond)
		time.AfterFunc(time.Second, func() { c.setNodeDelay(leaderID, 0) })
		c.expectStableLeader()
	})
}

func TestLeaderWithModeratelySlowDiskIsReplaced(t *testing.T) {
	runWithSlowDisks(t, func(c *testCluster, setSyncDelay func(uint64, time.Duration)) {
		slowID := c.getLeaderID()
		setSyncDelay(slowID, 60*time.Millisecond)
		for marker, startTime := 0, time.Now(); time.Since(startTime) < 6*time.Second; marker++ {
			c.contributeUpdate(1+slowID%testNodeCount, 0, marker)
			time.Sleep(300 * time.Millisecond)
		}
		require.True(c, c.getLeaderID() != slowID, "node %d still leads", slowID)
		c.expectCode(c.getCoordinator(slowID).CheckReady(), api.CodeUnavailable)
	})
}
