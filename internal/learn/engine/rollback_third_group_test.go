package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// newDisplacedDialectTraining returns a dialect whose model group 1 retains. The dialect's own group, child, has a trailing model,
// and a merge has moved its centroid away, so the dialect is in group 1 again. Group 4 is unrelated.
func newDisplacedDialectTraining(t *testing.T) (c *routedTraining, dialect *community, child uint64) {
	c = newRoutedTraining(t, []float32{10, 0}, []float32{10, 2.8}, []float32{0, -10}, []float32{-3, -10})
	language := c.addCommunity(1, 12, nil, 10, 0)
	dialect = c.addCommunity(2, 8, nil, 10, 3)
	c.addCommunity(3, 12, nil, 0, -10)
	c.addCommunity(4, 6, nil, -3, -10)
	c.runRoutedEpochs(30)
	c.mergeGroups(2, 1)
	c.applyAndReassign(api.Operation{Type: api.EventSplit, Group: 1}, language.signature, dialect.signature)
	child, c.clientRate = dialect.group, 0.02
	c.runRoutedEpochs(8)
	require.True(t, c.Groups[child].Check.Trailing, "the model of group %d does not trail the retained one", child)
	c.mergeGroups(3, child)
	return c, dialect, child
}

func TestRollbackOfTrailingGroupKeepsRetainedModelInThirdGroup(t *testing.T) {
	for name, isSuccessor := range map[string]bool{"it is the successor": true, "it is the merged group": false} {
		t.Run(name, func(t *testing.T) {
			c, dialect, child := newDisplacedDialectTraining(t)
			group, successor := child, uint64(4)
			if isSuccessor {
				group, successor = successor, group
			}
			undoMerge := c.mergeGroups(group, successor)
			c.expectModelOf(dialect, 2)
			c.applyAndReassign(undoMerge)
			// An epoch clears a Trailing flag that no gain supports.
			c.runEpoch(nil)
			require.True(t, dialect.group == 1 && c.findHolder(2) == 1, "the dialect is in group %d and its model in group %d, expected group 1", dialect.group, c.findHolder(2))
			c.requireTrainedModel(xfail.Mark(t), dialect)
		})
	}
}

func TestRollbackRestoresBoundaryOfThirdGroup(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{-10, 0})
	intent := newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, []float32{10, 4})
	intent.Fits = []*grouping.Fit{{Boundary: &grouping.Boundary{Neighbor: 1, Offset: 1}, Discriminant: []float32{0, 1}}}
	dialectGroup := c.applyIntent(intent).Child
	// The signature is nearer to the centroid of group 1, so only the boundary assigns it to dialectGroup.
	signature := []float32{10, 1.8}
	actualGroup := c.Pool.Compete(signature).Group
	require.True(t, actualGroup == dialectGroup, "the client is in group %d before the merge, expected group %d", actualGroup, dialectGroup)

	c.applyOperation(c.mergeGroups(1, 2))
	actualGroup = c.Pool.Compete(signature).Group
	require.True(xfail.Mark(t), actualGroup == dialectGroup, "the client is in group %d after the rollback, expected group %d", actualGroup, dialectGroup)
}
