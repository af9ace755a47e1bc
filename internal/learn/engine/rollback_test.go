package engine

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

var testCentroids = [][]float32{{0, 0}, {10, 0}, {10, 4}}

// newMergedTask returns three communities with the models 1 to 3, after an operator merged group 2 into group 1.
func newMergedTask(t *testing.T) (c *testTask, undoMerge api.Operation) {
	c = newTestTask(t, Values{0}, testCentroids...)
	for id, group := range c.Groups {
		group.setModel(Values{float32(id)})
	}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	return c, api.Operation{Type: api.EventRollback, Group: 1, Version: c.Version}
}

func TestRollbackPastMergeGivesEachCommunityItsGroup(t *testing.T) {
	for name, test := range map[string]struct {
		splitGroup    uint64
		parent, child []float32
	}{
		"no split":                         {0, nil, nil},
		"the merged clients split off":     {1, []float32{0.2, 0}, []float32{9.7, 0.3}},
		"the original clients split off":   {1, []float32{9.7, 0.3}, []float32{0.2, 0}},
		"a distant community splits off":   {1, []float32{5, 0}, []float32{0, -40}},
		"a similar dialect gets its group": {3, []float32{10, 4}, []float32{13, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c, undoMerge := newMergedTask(t)
			if test.splitGroup != 0 {
				c.applyOperation(api.Operation{Type: api.EventSplit, Group: test.splitGroup}, test.parent, test.child)
			}
			restoredGroup := c.applyOperation(undoMerge)[1].Child
			for index, group := range []uint64{1, restoredGroup, 3} {
				c.expectVector(group, ServedModel, float32(index+1))
				actual := c.Pool.GetSeed(group).GetCentroid()
				require.True(t, slices.Equal(actual, testCentroids[index]), "group %d has the centroid %v, expected %v", group, actual, testCentroids[index])
			}
		})
	}
}

func TestRollbackWithdrawsTheHeadThatAChildShares(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	withdrawn, target := c.Groups[1].Head.ID, c.Groups[1].Checkpoints[0]
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
	require.True(t, c.Groups[child].Head.ID == withdrawn, "the child has the head %v, expected %v", c.Groups[child].Head.ID, withdrawn)
	events := c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
	require.True(t, len(events) == 2 && events[1].Group == child, "the events are %+v, expected a rollback of each group", events)
	deployment := c.selectModel(child, registry.Client{Signature: []float32{10, 1}, Decides: true, Incumbent: withdrawn})
	require.True(t, deployment.IsIncumbentWithdrawn && deployment.Offer.ID == target.Entry.ID, "the deployment is %+v, expected entry %v", deployment, target.Entry.ID)
}

func TestRollbackFailsIfRegionIsLost(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	undoMerge, checkpoints := c.mergeGroups(2, 1), c.Groups[1].Checkpoints
	checkpoints[len(checkpoints)-1].Entry.Coverage.Region = unreadableRegion{}
	_, err := NewEditor(c.State).ApplyOperation(t.Context(), undoMerge, nil)
	require.True(t, errors.Is(err, fs.ErrNotExist), "the rollback returned %v, expected the read error of the region", err)
}

type unreadableRegion struct{}

func (unreadableRegion) ReadValues(context.Context) ([]float32, error) { return nil, fs.ErrNotExist }

func (c *testTask) isDiscarded(base Base, group uint64) bool {
	updates := []grouping.Update{c.newUpdates(1, group, base, nil)[0].Update}
	c.PlanEpoch(updates, nil, c.TaskTime)
	return updates[0].IsBaseDiscarded
}

func TestDiscardedBaseIsRecognizedAfterSplitsAndMerges(t *testing.T) {
	c := newTestTask(t, Values{0}, testCentroids...)
	keptBase := c.GetBase(1)
	c.runEpoch(c.newUpdates(20, 1, keptBase, Values{1}))
	discardedBase, otherBase := c.GetBase(1), c.GetBase(2)
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: keptBase.Version})
	bases := []Base{keptBase, discardedBase, otherBase, c.GetBase(1)}
	for _, operation := range []api.Operation{
		{Type: api.EventPin, Group: 3}, {Type: api.EventSplit, Group: 1}, {Type: api.EventMerge, Group: 1, Successor: 2}, {Type: api.EventRetire, Group: 2},
	} {
		c.applyOperation(operation, []float32{0, 0}, []float32{-9, 0})
		for group := range c.Groups {
			actual := slices.DeleteFunc(slices.Clone(bases), func(base Base) bool { return !c.isDiscarded(base, group) })
			if !slices.Equal(actual, []Base{discardedBase}) {
				t.Errorf("after the %s, group %d finds %+v discarded, expected %+v", operation.Type, group, actual, discardedBase)
			}
		}
	}
}

func TestRollbackKeepsLiveCentroidIfSavedOneIsErased(t *testing.T) {
	c, client := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}), grouping.ComputeClientKey("erased")
	c.Pool.GetSeed(1).GetState().CentroidClients = []*grouping.ClientShare{{Client: client.GetContributorID(), Share: 1}}
	undoMerge := c.mergeGroups(2, 1)
	editor := NewEditor(c.State)
	editor.EraseClient(client)
	c.State = editor.GetState()
	c.applyAndReassign(undoMerge)
	require.True(t, c.Pool.GetSeed(1).GetState().CentroidMass > 0, "group 1 has no centroid after the rollback")
	c.expectModelOf(c.communities[0], 1)
	c.expectModelOf(c.communities[1], 2)
}
