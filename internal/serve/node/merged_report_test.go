package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A node that takes a report during the epoch of a merge still names the merged group.
func TestMetricsOfMergedGroupCountForItsSuccessor(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		node := c.getCoordinator(1)
		groups := require.Value(node.ListGroups(c.ctx)).Groups
		merged, successor := groups[0].ID, groups[1].ID
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: merged, Successor: successor})
		client := grouping.ClientKey{1}
		report := &ledgerpb.Report{Client: client[:], Group: merged, Metrics: []byte(`{"settings_version":1,"failure":"training"}`)}
		require.NoError(c, node.Ledger.ProposeReport(c.ctx, report))
		c.flushEpoch(1)
		state := require.Value(node.Catalog.Load(c.ctx, node.Ledger.GetView()))
		require.True(c, state.Groups[successor].Check.Metrics != nil, "group %d has no report", successor)
	})
}
