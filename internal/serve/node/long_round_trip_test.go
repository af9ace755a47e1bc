package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// The election timeout is the manual's five round trips. The clock is simulated.
func TestClusterWithLongRoundTripsSurvivesLossOfLeader(t *testing.T) {
	const roundTripTime = 780 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c, configs := newCluster(t, testNodeCount), storetest.GenerateTLSConfigs(t, testNodeCount)
		c.network.SetDelay(roundTripTime/2, roundTripTime/2)
		c.configureNodes(func(options *Options) {
			options.ElectionTimeout, options.PeerTLS = 5*roundTripTime, configs[options.NodeID]
		})
		c.formatNodes()
		c.startNodes()
		time.Sleep(time.Minute)
		c.createTask("w")
		leaderID := c.getCoordinator(1).GetStatus().LeaderID
		followerID := 1 + leaderID%testNodeCount
		c.contributeUpdate(leaderID, 0, 0)
		c.stopNode(leaderID)
		time.Sleep(2 * time.Minute)
		c.contributeUpdate(followerID, 0, 1)
		c.flushEpoch(followerID)
		appliedCount := c.getCoordinator(followerID).GetStatus().AppliedUpdateCount
		require.True(t, appliedCount == 2, "%d updates are applied, expected 2", appliedCount)
	})
}
