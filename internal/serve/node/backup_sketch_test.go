package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBackupOmitsSketchesOfBufferedUpdates(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"min_release_clients":5}}`)})
		group := c.contributeWithLocale("en-US", 0, 3)
		c.flushEpoch(1)
		require.True(c, c.findLiveGroup(group).ReleasedVersion == 0, "group %d has released the updates of 3 clients", group)
		sketches := require.Value(c.getCoordinator(3).Catalog.GetLoaded().Groups[group].Vectors[aggregator.SlotSketches].ReadValues(c.ctx))
		require.True(c, !c.isInBackup(tensor.AliasFloats(sketches)), "a backup contains the sketch of each client's update")
	})
}
