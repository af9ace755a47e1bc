package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRollbackRestoresBothMergedGroupsThatOneSplitSeparated(t *testing.T) {
	c := newTestTask(t, Values{0}, testCentroids...)
	c.Pool.GetSeed(2).GetState().Support = c.Pool.GetSeed(3).GetState().Support + 1
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	undoMerges := api.Operation{Type: api.EventRollback, Group: 1, Version: c.Version}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 3, Successor: 1})
	c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, testCentroids[0], []float32{10, 2})
	isRestored := map[uint64]bool{}
	for _, event := range c.applyOperation(undoMerges) {
		isRestored[event.RestoredGroup] = true
	}
	require.True(t, isRestored[2], "no group received the model of group 2")
	require.True(t, isRestored[3], "no group received the model of group 3")
}
