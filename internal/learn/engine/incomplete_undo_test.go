package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

var languageCentroid, dialectCentroid = []float32{10, 0}, []float32{10, 8}

// newMergedDialect returns a task after the merge of its dialect, group 2, into its language, group 1.
func newMergedDialect(t *testing.T) (c *routedTraining, dialectHead registry.ID, mergeVersion uint64) {
	c = newTrainedGroups(t, languageCentroid, dialectCentroid)
	dialectHead = c.Groups[2].Head.ID
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	return c, dialectHead, c.Version
}

func (c *testTask) splitDialect() Event {
	return c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, languageCentroid, dialectCentroid)[0]
}

func TestRollbackDoesNotDuplicateSeparatedDialect(t *testing.T) {
	c, _, mergeVersion := newMergedDialect(t)
	require.True(t, c.splitDialect().RestoredGroup == 2, "the split does not undo the merge")
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: mergeVersion})
	require.True(t, len(c.Groups) == 2, "two communities have %d groups", len(c.Groups))
}

func TestSecondUndoingOfMergeReturnsDialectModel(t *testing.T) {
	c, dialectHead, _ := newMergedDialect(t)
	child := c.splitDialect().Child
	require.True(t, c.Groups[child].Head.ID == dialectHead, "the first split does not return the dialect's model")
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: child, Successor: 1})
	child = c.splitDialect().Child
	require.True(t, c.Groups[child].Head.ID == dialectHead, "the second split starts from %v", c.Groups[child].Head.ID)
}

func TestSplitOfSuccessorSideUndoesMerge(t *testing.T) {
	c, dialectHead, _ := newMergedDialect(t)
	c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, dialectCentroid, languageCentroid)
	head := c.Groups[c.Pool.Compete(dialectCentroid).Group].Head.ID
	require.True(t, head == dialectHead, "the dialect's group has the head %v, expected %v", head, dialectHead)
}

func TestRollbackWithdrawsReleaseOfChildThatWasMergedBack(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		c := newTrainedGroups(t, languageCentroid)
		target, child := c.Groups[1].Checkpoints[0], c.splitDialect().Child
		c.releaseModel(child)
		if c.applyOperation(api.Operation{Type: api.EventMerge, Group: child, Successor: 1}); isRestored {
			c.State = require.Value(c.Renumber(nil, c.Version+5, c.TaskTime))
		}
		checkpoints := c.Groups[1].Checkpoints
		released := checkpoints[len(checkpoints)-1].Fold.Entry.ID
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
		require.True(t, released.Group == child && c.isWithdrawn(released),
			"with a restore %t, the child's release from the withdrawn model stays deployed", isRestored)
	}
}

func TestRollbackPinsNoRedundantSeed(t *testing.T) {
	c := newTrainedGroups(t, languageCentroid, []float32{10, 0.01})
	c.runEpoch(nil)
	editor := NewEditor(c.State)
	events := require.Value(editor.ApplyIntents(t.Context(), c.Pool, []grouping.Intent{{Type: api.EventMerge, Group: 2, Successor: 1}}))
	require.True(t, len(events) == 1, "the reviewer's merge has the events %+v", events)
	c.State = editor.GetState()
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: c.Version})
	isPinned := slices.ContainsFunc(c.Pool.ListGroups(), func(seed *grouping.Seed) bool { return seed.Pinned })
	require.True(t, !isPinned, "a seed that the reviewer found redundant returns pinned")
}

func TestRollbackOfReturnedGroupDiscardsTheCandidatesAheadOfItsCheckpoint(t *testing.T) {
	c := newTrainedGroups(t, languageCentroid, dialectCentroid)
	target := c.Groups[2].Checkpoints[0]
	target.ServedMass = new(1.0)
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	returned := c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: c.Version})[1].Child
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: returned, Version: target.Version})
	for baseMass, isExpected := range map[float64]bool{1: false, 2: true} {
		updates := []grouping.Update{{Outcome: grouping.Outcome{Group: 1}, BaseGroup: 2, BaseVersion: target.Version, BaseMass: baseMass}}
		c.Pool.PlanEpoch(updates, c.TaskTime)
		require.True(t, updates[0].IsBaseDiscarded == isExpected, "a base of mass %v is expected to be discarded: %t", baseMass, isExpected)
	}
}

func TestGroupThatReturnsFromAMergeCanBeRolledBack(t *testing.T) {
	for name, undoMerge := range map[string]func(c *routedTraining) (returned uint64){
		"rollback": func(c *routedTraining) uint64 {
			checkpoints := c.Groups[1].Checkpoints
			return c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: checkpoints[len(checkpoints)-1].Version})[1].Child
		},
		"split": func(c *routedTraining) uint64 { return c.splitDialect().Child },
	} {
		c, group := newTrainedGroups(t, languageCentroid, dialectCentroid), uint64(2)
		target, withdrawn := c.Groups[group].Checkpoints[0], []registry.ID{}
		for range 2 {
			c.releaseModel(group)
			withdrawn = append(withdrawn, c.Groups[group].Head.ID)
			c.applyOperation(api.Operation{Type: api.EventMerge, Group: group, Successor: 1})
			group = undoMerge(c)
		}
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: target.Version})
		head := c.Groups[group].Head.ID
		require.True(t, head == target.Entry.ID && !c.isWithdrawn(head), "%s: the head is %v, expected %v", name, head, target.Entry.ID)
		require.True(t, !c.Pool.IsModelDiscarded(2, target.Version), "%s: the updates from the restored model are discarded", name)
		for _, id := range withdrawn {
			require.True(t, c.isWithdrawn(id) && c.Pool.IsModelDiscarded(id.Group, id.Version), "%s: entry %v stays deployed", name, id)
		}
	}
}
