package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestWithdrawalOutlastsAnyNumberOfLaterRollbacks(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	rollBack := func(id uint64) {
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: id, Version: c.Groups[id].Checkpoints[0].Version})
	}
	withdrawn := c.Groups[2].Head.ID
	rollBack(2)
	for range 200 {
		rollBack(1)
	}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	deployment := c.selectModel(1, registry.Client{Signature: []float32{0, 10}, Decides: true, Incumbent: withdrawn})
	require.True(t, deployment.IsIncumbentWithdrawn, "entry %v is no longer withdrawn", withdrawn)
	require.True(t, c.Pool.IsModelDiscarded(2, withdrawn.Version), "an update from entry %v has its full weight again", withdrawn)
}
