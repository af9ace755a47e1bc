package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// applyAndReassign applies operation, and lets the competition choose each community's group.
func (c *routedTraining) applyAndReassign(operation api.Operation, centroids ...[]float32) {
	c.applyOperation(operation, centroids...)
	for _, m := range c.communities {
		m.group = c.Pool.Compete(m.signature).Group
	}
}

// mergeGroups returns the operation that undoes the merge.
func (c *routedTraining) mergeGroups(group, successor uint64) api.Operation {
	c.applyAndReassign(api.Operation{Type: api.EventMerge, Group: group, Successor: successor})
	return api.Operation{Type: api.EventRollback, Group: successor, Version: c.Version}
}

// newDialectPairTraining returns trained communities in the groups 1 to 4. The model of group 2 also covers the
// clients of group 1, and that of group 3 those of group 4. Group 4 has the least support.
func newDialectPairTraining(t *testing.T) *routedTraining {
	signatures := [][]float32{{10, 3}, {10, 0}, {0, -10}, {-3, -10}}
	c := newRoutedTraining(t, signatures...)
	for index, signature := range signatures {
		c.addCommunity(uint64(index+1), []int{8, 12, 12, 6}[index], nil, signature...)
	}
	c.runRoutedEpochs(30)
	return c
}

func TestRollbackOfChainedMergeKeepsRetainedModelOfFirstGroup(t *testing.T) {
	for name, isSplit := range map[string]bool{"the group is restored": false, "a split has separated the group": true} {
		t.Run(name, func(t *testing.T) {
			c := newDialectPairTraining(t)
			c.mergeGroups(1, 2)
			c.expectModelOf(c.communities[0], 1)
			centroids := [][]float32{c.Pool.GetSeed(3).GetCentroid(), c.Pool.GetSeed(2).GetCentroid()}
			undoMerge := c.mergeGroups(2, 3)
			if isSplit {
				c.applyAndReassign(api.Operation{Type: api.EventSplit, Group: 3}, centroids...)
			}
			c.applyAndReassign(undoMerge)
			c.expectNoRise()
			c.expectModelOf(c.communities[0], 1)
			require.True(t, c.findHolder(1) == c.communities[0].group && len(c.Groups[3].Check.RetainedModels) == 0,
				"group %d retains the model of group 1, expected only group %d", c.findHolder(1), c.communities[0].group)
			c.runRoutedEpochs(5)
		})
	}
}

func TestRollbackLeavesRetainedModelWithItsClients(t *testing.T) {
	c := newDialectPairTraining(t)
	c.mergeGroups(4, 3)
	c.applyAndReassign(c.mergeGroups(2, 3))
	c.expectNoRise()
	require.True(t, c.findHolder(4) == 3, "group %d retains the model of group 4, expected group 3", c.findHolder(4))
}

func TestRollbackMovesRetainedModelWithOriginalClientsThatSplitOff(t *testing.T) {
	c := newDialectPairTraining(t)
	c.mergeGroups(1, 2)
	centroids := [][]float32{c.Pool.GetSeed(3).GetCentroid(), c.Pool.GetSeed(2).GetCentroid()}
	undoMerge := c.mergeGroups(3, 2)
	c.applyAndReassign(api.Operation{Type: api.EventSplit, Group: 2}, centroids...)
	c.applyAndReassign(undoMerge)
	require.True(t, c.communities[0].group != 2, "the first community is in group 2, expected the child")
	c.expectModelOf(c.communities[0], 1)
}

func TestRollbackRestoresRetainedModelThatMergeEvicted(t *testing.T) {
	c := newDialectPairTraining(t)
	c.mergeGroups(1, 2)
	c.mergeGroups(4, 3)
	c.expectModelOf(c.communities[3], 4)
	c.applyAndReassign(c.mergeGroups(2, 3))
	c.requireTrainedModel(xfail.Mark(t), c.communities[3])
}
