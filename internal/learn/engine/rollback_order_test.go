package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newApprovedMergeTask returns a paused task whose last epoch has merged group 2 into group 1, and then approved group 1.
func newApprovedMergeTask(t *testing.T) *testTask {
	c := newTestTask(t, Values{0}, testCentroids...)
	c.applyOperation(api.Operation{Type: api.EventPause})
	c.runEpoch(c.newUpdates(20, 1, c.GetBase(1), Values{1}))
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	editor := NewEditor(c.State)
	require.Value(editor.ApplyOperation(t.Context(), api.Operation{Type: api.EventApprove, Group: 1, IsForced: true}, nil))
	c.State = editor.GetState()
	return c
}

func (c *testTask) requireRollbackRestoresMergedGroup(version uint64) {
	c.t.Helper()
	events := c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: version})
	require.True(c.t, len(events) == 2 && events[1].RestoredGroup == 2, "the rollback to version %d has the events %+v, expected the return of group 2", version, events)
	c.expectVector(1, ServedModel, 0)
	for _, checkpoint := range c.Groups[1].Checkpoints {
		require.True(c.t, checkpoint.Fold == nil, "the undone merge keeps its checkpoint of version %d", checkpoint.Version)
	}
}

func TestApprovalAddsNoCheckpointBeforeMergeOfItsEpoch(t *testing.T) {
	c := newApprovedMergeTask(t)
	checkpoints := c.Groups[1].Checkpoints
	require.True(t, len(checkpoints) == 1 && checkpoints[0].Fold != nil, "group 1 has %d checkpoints, expected only that of the merge", len(checkpoints))
	c.requireRollbackRestoresMergedGroup(c.Version)
}
