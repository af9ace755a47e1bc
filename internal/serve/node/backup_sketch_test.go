package node

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestErasureRemovesSketchesOfItsBufferFromBackups(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"min_release_clients":5}}`)})
		var group uint64
		for marker := range 3 {
			group = c.contributeUpdate(1, 0, marker).Group
		}
		c.flushEpoch(1)
		require.True(c, c.findLiveGroup(group).ReleasedVersion == 0, "group %d has released the updates of 3 clients", group)
		readSketches := func() []float32 {
			state := require.Value(c.getCoordinator(1).Catalog.Load(c.ctx, c.getCoordinator(1).Ledger.GetView()))
			return require.Value(state.Groups[group].Vectors[aggregator.SlotSketches].ReadValues(c.ctx))
		}
		before := readSketches()
		require.True(c, c.isInBackup(tensor.AliasFloats(before)), "a backup lacks the sketches of the buffered updates")
		require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "client1"))
		// The buffered sum minus the other clients' sketches would give that of the erased client.
		expected := make([]float32, len(before))
		require.True(c, slices.Equal(readSketches(), expected), "the sketches are %v, expected %v", readSketches(), expected)
		require.True(c, !c.isInBackup(tensor.AliasFloats(before)), "a backup has the sketch of the erased client")
	})
}
