package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestBackupOmitsUpdateOfOnlyContributor(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const marker = 3
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"min_release_clients":5}}`)})
		group := c.contributeUpdate(1, 0, marker).Group
		c.flushEpoch(1)
		store := c.getCoordinator(1).Catalog
		state := require.Value(store.Load(c.ctx, require.Value(c.getCoordinator(1).Ledger.ReadView(c.ctx))))
		sum := require.Value(state.Groups[group].Vectors[aggregator.DeltaSum].ReadValues(c.ctx))
		for index, value := range sum {
			require.True(c, (value > 0) == (index == marker),
				"the buffered sum has %v at index %d, expected a multiple of the delta", value, index)
		}
		require.True(xfail.Mark(c.T), !c.isInBackup(tensor.AliasFloats(sum)), "a backup contains a multiple of one client's delta")
	})
}
