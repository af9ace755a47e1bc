package node

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// A request takes its view first, and reads the store later.
func TestStoreOfDeletedTaskGivesNoEmptyAnswer(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		taskLedger := c.addNamedTask("emoji").getCoordinator(1).Ledger
		view := taskLedger.GetView()
		require.Value(view.ReadClient(taskLedger.Replica, []byte("unknown")))
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "emoji"))
		_, err := view.ReadClient(taskLedger.Replica, []byte("unknown"))
		require.ErrorContains(c, err, "not in the ledger")
		_, err = taskLedger.Replica.NewSnapshot()
		require.ErrorContains(c, err, "not in the ledger")
	})
}
