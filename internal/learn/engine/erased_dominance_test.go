package engine

import (
	"maps"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestErasedClientThatReturnsDoesNotDominateRelease(t *testing.T) {
	for _, groups := range [][2]uint64{{1, 2}, {2, 1}} {
		runErasedClientMerge(t, groups[0], groups[1])
	}
}

func runErasedClientMerge(t *testing.T, folded, successor uint64) {
	c := newTestTask(t, make(Values, 64), []float32{1}, []float32{-1})
	uploadUpdates := func(group uint64, values map[int]float32) {
		var updates []testUpdate
		for _, client := range slices.Sorted(maps.Keys(values)) {
			update := c.newMarkedUpdate(client, values[client])[0]
			update.Group, update.WasErased = group, group == 2 && client == 1
			updates = append(updates, update)
		}
		c.runEpoch(updates)
	}
	uploadUpdates(1, map[int]float32{1: 2, 2: 1, 3: 1})
	editor := NewEditor(c.State)
	editor.EraseClient(grouping.ClientKey{1})
	c.State = editor.GetState()
	uploadUpdates(2, map[int]float32{1: 2, 4: 1, 5: 1})
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: folded, Successor: successor})
	c.runEpoch(nil)
	require.True(t, c.readWorkingModel(successor)[5] > 0, "the working model lacks the updates of group 2")
	model := c.readVector(successor, ServedModel)
	require.True(t, model[1]*model[1] <= 0.41*tensor.Dot(model, model), "the clients' served changes are %v, expected at most 40%% of the squared norm from the first", model[1:6])
}
