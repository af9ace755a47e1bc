package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// mergeUncoveredChild splits a child off group 1, outside its coverage, and merges it with group 2. It returns the successor.
func mergeUncoveredChild(t *testing.T, isChildFolded bool) (*routedTraining, uint64) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{-10, 0})[0].Child
	merge := api.Operation{Type: api.EventMerge, Group: 2, Successor: child}
	if isChildFolded {
		merge.Group, merge.Successor = child, 2
	}
	c.applyOperation(merge)
	return c, merge.Successor
}

func (c *routedTraining) rollBackToLastCheckpoint(id uint64) {
	checkpoints := c.Groups[id].Checkpoints
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: id, Version: checkpoints[len(checkpoints)-1].Version})
}

func isChildUncovered(t *testing.T, c *routedTraining) bool {
	signature := []float32{-10, 0}
	model := require.Value(c.NewRouter(t.Context())).SelectModel(c.Pool.Compete(signature).Group, signature).GetModel()
	return !slices.Equal(require.Value(model.ReadValues(t.Context())), c.readVector(1, ServedModel))
}

func TestRollbackRestoresCoverageOfEachSide(t *testing.T) {
	for _, isChildFolded := range []bool{true, false} {
		c, successor := mergeUncoveredChild(t, isChildFolded)
		c.rollBackToLastCheckpoint(successor)
		require.True(t, isChildUncovered(t, c), "with isChildFolded %t, the child's clients get the model of group 1", isChildFolded)
	}
}

func TestRollbackToLegacyCheckpointKeepsChildUncovered(t *testing.T) {
	c, successor := mergeUncoveredChild(t, false)
	c.Groups[successor].Checkpoints[0].Coverage = SavedCoverage{}
	c.rollBackToLastCheckpoint(successor)
	require.True(xfail.Mark(t), isChildUncovered(t, c), "the child's clients get the model of group 1")
}

func TestPeriodicCheckpointRestoresCoverageAfterSplit(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	c.addCommunity(1, 6, nil, 10, 0)
	c.runRoutedEpochs(5)
	c.Groups[1].Checkpoints = nil // The first one holds the initial model.
	c.runRoutedEpochs(20)
	c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{-10, 0}, []float32{10, 0})
	c.rollBackToLastCheckpoint(1)
	require.True(t, isChildUncovered(t, c), "the checkpoint's model covers the opposite centroid")
}

func TestRollbackRestoresCoverageThreshold(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	c.Groups[1].Check.InitialGains = []*check.Gain{{Similarity: 0.3, Value: 1, Mass: 1e6}}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	c.rollBackToLastCheckpoint(1)
	threshold := c.Groups[1].Check.ComputeThreshold(false)
	require.True(xfail.Mark(t), threshold <= 0.3, "the threshold is %v after the rollback, expected at most 0.3", threshold)
}
