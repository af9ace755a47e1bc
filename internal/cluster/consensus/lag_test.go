package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestVoterLagsWhileItAwaitsSnapshot(t *testing.T) {
	runClusterTest(t, 3, 71, useSmallLog, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		node := c.nodes[followers[0]]
		c.network.Isolate(node.address)
		time.Sleep(recoveryGrace)
		c.writeKeys(leader, 200)
		permit := node.view.Load().session.snapshotReceiver.permit
		require.NoError(t, permit.Acquire(context.Background(), 1))
		c.network.Heal()
		time.Sleep(2 * recoveryGrace)
		if health := node.GetHealth(); !health.IsLagging {
			t.Errorf("health is %+v during the transfer, expected IsLagging", health)
		}
		permit.Release(1)
		c.waitForConvergence()
		c.waitUntil("the lag ends", func() bool { return !node.GetHealth().IsLagging })
	})
}
