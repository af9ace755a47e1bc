package node

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestProbeReportsReachableMemberThatDoesNotServe(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		require.NoError(c, c.nodes[3].Drain(c.ctx))
		time.Sleep(time.Second)
		members := c.getCoordinator(1).GetStatus().Members
		c.nodes[1].ProbeMembers(c.ctx, members)
		if members[0].UnavailableReason != "" || members[1].UnavailableReason != "" ||
			members[2].UnavailableReason == "" || !members[2].Reachable {
			c.Errorf("members are %+v, expected that only node 3 is unavailable, although it is reachable", members)
		}
	})
}

func TestProbeReportsMemberThatStoresNoPayloads(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		getReason := func(nodeID uint64) string {
			members := c.getCoordinator(1).GetStatus().Members
			c.nodes[1].ProbeMembers(c.ctx, members)
			return members[nodeID-1].UnavailableReason
		}
		c.setFreeBytes(3, 100<<20)
		reason := getReason(3)
		require.True(c, strings.Contains(reason, "it stores no payloads"), "the reason is %q, expected it to report the full disk", reason)
		reason = getReason(2)
		require.True(c, reason == "", "the reason of a healthy node is %q, expected none", reason)
		c.setFreeBytes(3, 100<<30)
		reason = getReason(3)
		require.True(c, reason == "", "the reason is %q with free space, expected none", reason)
	})
}

// dialFilter refuses connections to address until isAllowed is set.
type dialFilter struct {
	transport.Network
	address   string
	isAllowed atomic.Bool
}

func (f *dialFilter) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == f.address && !f.isAllowed.Load() {
		return nil, syscall.ECONNREFUSED
	}
	return f.Network.Dial(ctx, address)
}

func TestFollowerThatCannotDialItsLeaderIsNotReady(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		leaderID := c.getCoordinator(1).GetStatus().LeaderID
		followerID := 1 + leaderID%testNodeCount
		options := c.options[followerID]
		network := &dialFilter{Network: options.Network, address: options.Peers[leaderID]}
		options.Network = network
		c.options[followerID] = options
		c.stopNode(followerID)
		c.startNode(followerID)
		time.Sleep(startupDuration)
		require.ErrorContains(c, c.nodes[followerID].CheckReady(), "is starting")
		network.isAllowed.Store(true)
		time.Sleep(startupDuration)
		network.isAllowed.Store(false)
		c.nodes[followerID].transport.ResetConnections()
		time.Sleep(startupDuration)
		require.ErrorContains(c, c.nodes[followerID].CheckReady(), "cannot reach its leader")
		network.isAllowed.Store(true)
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[followerID].CheckReady())
	})
}

func TestProbeCountsMemberThatAnswersAsReachable(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		members := c.getCoordinator(1).GetStatus().Members
		members[2].Reachable = false
		c.nodes[1].ProbeMembers(c.ctx, members)
		require.True(c, members[2].Reachable && members[2].UnavailableReason == "", "got %+v, expected a reachable member", members[2])
	})
}
