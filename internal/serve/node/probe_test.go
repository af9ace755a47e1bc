package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestProbeReportsReachableMemberThatDoesNotServe(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		require.NoError(c, c.nodes[3].Drain(c.ctx))
		time.Sleep(time.Second)
		members := c.getCoordinator(1).GetStatus().Members
		c.nodes[1].ProbeMembers(c.ctx, members)
		if members[0].UnavailableReason != "" || members[1].UnavailableReason != "" || members[2].UnavailableReason == "" || !members[2].Reachable {
			c.Errorf("members are %+v, expected that only node 3 is unavailable, although it is reachable", members)
		}
	})
}
