package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// No release stores the lineage of a group apart from its events, so the restart also stands for an upgrade.
func TestRollbackAfterRestartFindsTheSplitThatUndidAMerge(t *testing.T) {
	runWithSample(t, func(c *testCluster) {
		first := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1})
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: first.Child, Successor: 1})
		c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1})
		c.stopNodes()
		c.startNodes()
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: merge.Version})
		groups := require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups
		require.True(c, len(groups) == 2, "two communities have %d groups after the rollback", len(groups))
	})
}
