package node

import (
	"bytes"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// A backup must have every acknowledged update, so only a secret that it lacks could hide one.
// Its reader restores it in a cluster with other keys, which decodes it whatever its encoding.
func TestBackupAloneDoesNotRevealUpdateOfOnlyContributor(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const marker = 3
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"min_release_clients":5}}`)})
		group := c.contributeUpdate(1, 0, marker).Group
		backup := c.writeBackupBytes()
		hasDelta := func(c *testCluster) bool {
			node := c.getCoordinator(1)
			state := require.Value(node.Catalog.Load(c.ctx, require.Value(node.Ledger.ReadView(c.ctx))))
			sum := require.Value(state.Groups[group].Vectors[aggregator.DeltaSum].ReadValues(c.ctx))
			return sum[marker] > 0 && sum[marker] == slices.Max(sum)
		}
		restored := c.replaceFromBackup(backup)
		require.True(c, hasDelta(restored), "a cluster with the same keys lacks the acknowledged update")
		restored.stopNodes()

		foreign := newCluster(c.T, testNodeCount)
		foreign.configureNodes(func(o *Options) { o.ClusterID, o.TicketKeys = "foreign", [][]byte{[]byte("foreign key")} })
		foreign.formatNodes()
		foreign.startNodes()
		require.Value(foreign.getCoordinator(1).Restore(c.ctx, bytes.NewReader(backup)))
		require.True(xfail.Mark(c.T), !hasDelta(foreign), "a backup alone gives a multiple of one client's delta")
	})
}
