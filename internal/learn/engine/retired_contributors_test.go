package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRetiredClientsDoNotCountTowardARelease(t *testing.T) {
	c := newTestTask(t, make(Values, 64), []float32{1}, []float32{-1})
	// The successor's updates are stale by this mass, so their coefficients are small.
	c.Pool.GetSeed(1).GetState().Optimizer.ReleasedMass = 1e4
	var updates []testUpdate
	for client, group := range []uint64{1, 1, 1, 2, 2} {
		update := c.newMarkedUpdate(client+1, 1)[0]
		update.Group, update.BaseMass = group, 0
		updates = append(updates, update)
	}
	c.runEpoch(updates)
	c.applyOperation(api.Operation{Type: api.EventRetire, Group: 2, Successor: 1})
	c.runEpoch(nil)
	counts := c.Pool.GetSeed(1).GetState().Aggregator.CountUpdates()
	require.True(t, counts.Buffered == 5, "the counts are %+v, expected no release of 3 clients and 2 retired ones", counts)
}
