package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestRollbackWithSilentPeerLosesNoEntry(t *testing.T) {
	runClusterTest(t, 3, 73, nil, func(t *testing.T, c *testCluster) {
		_, rolledBack, stale := c.commitOnTwoOfThree()
		c.startNodes(rolledBack, stale)
		var loss error
		if node := c.nodes[stale]; node.WaitForRead(c.newContext(waitTimeout)) == nil && require.Value(node.Get([]byte(c.listAcknowledged()[0]))) == nil {
			loss = errors.New("a linearizable read lacks an acknowledged key")
		}
		require.NoError(xfail.Mark(t), loss)
	})
}

func TestRestartedLeaderWithCompactedLogDoesNotBlockElection(t *testing.T) {
	runClusterTest(t, 5, 74, useSmallLog, func(t *testing.T, c *testCluster) {
		err := c.restartPartitionedLeader(200)
		require.NoError(xfail.Mark(t), err)
	})
}

func TestIsolatedImageFromBeforeGrowthAcknowledgesNothing(t *testing.T) {
	runClusterTest(t, 1, 66, clearPeersOfFirstNode, func(t *testing.T, c *testCluster) {
		c.nodes[1].disk = c.growAndCrashFounder()
		c.network.Isolate(c.nodes[1].address)
		c.startNodes(1)
		time.Sleep(2 * recoveryGrace)
		err := c.tryWrite(c.nodes[1].Replica, recoveryGrace)
		require.True(xfail.Mark(t), err != nil, "the second cluster acknowledged a write")
	})
}
