package node

import (
	"maps"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestVoterThatDoesNotKnowCallerIsNotOutdated(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		callerID := c.nodes[1].ledger.Replica.GetStatus().LeaderID%testNodeCount + 1
		laggingID := callerID%testNodeCount + 1
		peers := maps.Clone(c.options[laggingID].Peers)
		delete(peers, callerID)
		c.nodes[laggingID].transport.SetPeers(peers)
		_, err := c.nodes[callerID].transport.Call(c.ctx, laggingID, methodCheckServing)
		require.ErrorContains(c, err, "is not a member")
		_, _, err = c.nodes[callerID].CreateTask(c.ctx, "emoji", encodePrivateTask(testParameterCount, nil))
		require.NoError(c, err)
	})
}
