package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

var testCentroids = [][]float32{{0, 0}, {10, 0}, {10, 4}}

// newMergedTask returns three communities with the models 1 to 3, after an operator merged group 2 into group 1.
func newMergedTask(t *testing.T) (c *testTask, undoMerge api.Operation) {
	c = newTestTask(t, Values{0}, testCentroids...)
	for id, group := range c.Groups {
		group.Vectors = newVectors(Values{float32(id)})
	}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	return c, api.Operation{Type: api.EventRollback, Group: 1, Version: c.Version}
}

func TestRollbackPastMergeLeavesOneGroupForEachCommunity(t *testing.T) {
	for name, test := range map[string]struct {
		splitGroup         uint64
		parent, child      []float32
		expectedGroupCount int
	}{
		"no split":                         {0, nil, nil, 3},
		"the merged clients split off":     {1, []float32{0.2, 0}, []float32{9.7, 0.3}, 3},
		"the original clients split off":   {1, []float32{9.7, 0.3}, []float32{0.2, 0}, 3},
		"a distant community splits off":   {1, []float32{5, 0}, []float32{0, -40}, 4},
		"a similar dialect gets its group": {3, []float32{10, 4}, []float32{13, 2}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			c, undoMerge := newMergedTask(t)
			if test.splitGroup != 0 {
				c.applyOperation(api.Operation{Type: api.EventSplit, Group: test.splitGroup}, test.parent, test.child)
			}
			c.applyOperation(undoMerge)
			if len(c.Groups) != test.expectedGroupCount {
				t.Errorf("there are %d groups, expected %d", len(c.Groups), test.expectedGroupCount)
			}
			for index, centroid := range testCentroids {
				outcome := c.Pool.Compete(centroid)
				c.expectVector(outcome.Group, ServedModel, float32(index+1))
				if outcome.SquaredDistance > 1 {
					t.Errorf("the community at %v has the outcome %+v, expected a centroid at its position", centroid, outcome)
				}
			}
		})
	}
}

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
