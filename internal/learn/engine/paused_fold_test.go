package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

// applyReviewerFold returns the state after the reviewer's intent to fold group 2 into group 1. It does not change c.
func (c *training) applyReviewerFold(foldType api.EventType) *State {
	editor := NewEditor(c.State)
	require.Value(editor.ApplyIntents(c.t.Context(), c.Pool, []grouping.Intent{{Type: foldType, Group: 2, Successor: 1}}))
	return editor.GetState()
}

func TestReviewerFoldsNoUncheckedModelIntoPausedInitialModel(t *testing.T) {
	for _, foldType := range []api.EventType{api.EventMerge, api.EventRetire} {
		for pausedGroup, control := range map[uint64]api.EventType{0: api.EventResume, 1: api.EventApprove} {
			c := newTraining(t, []float32{1, 0}, []float32{0, 1})
			c.runEpoch(c.trainClients(8, 2))
			c.applyOperation(api.Operation{Type: api.EventPause, Group: pausedGroup})
			c.runEpoch(c.trainClients(8, 1))
			require.True(t, c.applyReviewerFold(foldType).Groups[2] != nil, "the %s was applied while group 1 served the initial model", foldType)
			require.True(t, c.CheckFold(2, 1) != nil, "CheckFold allows the %s that the editor drops", foldType)
			c.applyOperation(api.Operation{Type: control, Group: pausedGroup})
			require.True(t, c.applyReviewerFold(foldType).Groups[2] == nil, "the %s was dropped after the operation %q", foldType, control)
		}
	}
}

func TestReviewerFoldsNoUncheckedModelIntoPausedEarlyRelease(t *testing.T) {
	c := newUnequalTraining(t)
	c.applyOperation(api.Operation{Type: api.EventPause})
	state := c.applyReviewerFold(api.EventMerge)
	isModelKept := state.Groups[2] != nil || slices.Equal(state.Groups[1].Head.Model.(Values), c.Groups[2].Head.Model.(Values))
	require.True(t, isModelKept, "the clients of the paused group 2 get another model without an approval")
	for range 10 {
		c.runEpoch(c.trainClients(8, 1))
	}
	c.applyOperation(api.Operation{Type: api.EventApprove, Group: 1})
	require.True(t, c.applyReviewerFold(api.EventMerge).Groups[2] == nil, "the merge was dropped after the approval of an equally trained model")
}

func TestEndOfAnchoringDuringPauseKeepsTheModelOfNewClients(t *testing.T) {
	signature := []float32{10, 0}
	c := newTraining(t, signature, []float32{10, 1})
	c.Pool.GetSeed(1).GetState().Transition = &grouping.Transition{FormerClientCount: 40, MigratedClientCount: 40, Anchored: true}
	c.runEpoch(c.trainClients(8, 2))
	c.applyOperation(api.Operation{Type: api.EventPause})
	getsTrainedModel := func() bool {
		deployment := c.selectModel(c.Pool.AssignClient(signature, 0).Group, registry.Client{Signature: signature})
		return !slices.Equal(deployment.Offer.Model.(Values), c.InitialModel.(Values))
	}
	require.True(t, getsTrainedModel(), "a new client gets the initial model while group 1 is anchored")
	applyRefit := func() {
		editor := NewEditor(c.State)
		require.Value(editor.ApplyIntents(t.Context(), c.Pool, []grouping.Intent{{Type: grouping.IntentRefit, Group: 1}}))
		c.State = editor.GetState()
	}
	applyRefit()
	require.True(t, getsTrainedModel(), "a client of the trained group 2 gets the initial model once the paused group 1 competes")
	c.runEpoch(c.trainClients(6, 1))
	c.applyOperation(api.Operation{Type: api.EventApprove, Group: 1})
	applyRefit()
	require.True(t, !c.Pool.IsAnchored(c.Pool.GetSeed(1)), "group 1 stays anchored after an approval")
}

// newUnequalTraining returns groups that have released unchecked models: group 1 once, and group 2 ten times.
func newUnequalTraining(t *testing.T) *training {
	c := newTraining(t, []float32{1, 0}, []float32{0, 1})
	c.runEpoch(c.trainClients(8, 1))
	for range 10 {
		c.runEpoch(c.trainClients(8, 2))
	}
	return c
}

func TestReviewerFoldsNoSplitChildIntoPausedEarlyRelease(t *testing.T) {
	c := newUnequalTraining(t)
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 2}, []float32{0, 1}, []float32{1, 1})[0].Child
	c.applyOperation(api.Operation{Type: api.EventPause})
	require.True(t, c.CheckFold(child, 1) != nil, "CheckFold allows the fold of the trained child %d into the less trained group 1", child)
	require.NoError(t, c.CheckFold(child, 2))
}
