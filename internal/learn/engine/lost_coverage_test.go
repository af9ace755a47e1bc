package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestDiscardOfLostCoverageKeepsChildUncovered(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{-10, 0})[0].Child
	require.True(t, isChildUncovered(t, c), "the child's clients get the model of group 1 before the discard")
	c.runEpochWithLoss(nil, map[uint64][]string{1: {servedCoverage}, child: {servedCoverage}})
	c.expectModelOf(c.communities[0], 1)
	require.True(xfail.Mark(t), isChildUncovered(t, c), "the child's clients get the model of group 1 after the discard")
}

func TestRollbackAfterDiscardOfSavedCoverageKeepsChildUncovered(t *testing.T) {
	c, successor := mergeUncoveredChild(t, false)
	c.runEpochWithLoss(nil, map[uint64][]string{successor: {checkpointCoveragePrefix + "0"}})
	c.rollBackToLastCheckpoint(successor)
	require.True(xfail.Mark(t), isChildUncovered(t, c), "the child's clients get the model of group 1")
}

// The checkpoint of a child holds its parent's coverage, which must not replace a lost one of the child's own model.
func TestDiscardOfLostCoverageKeepsOwnModelOfChild(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{-10, 0})[0].Child
	moved := c.addCommunity(child, 6, nil, -10, 0)
	c.runRoutedEpochs(4)
	c.runEpochWithLoss(nil, map[uint64][]string{child: {servedCoverage}})
	actual := c.checkIn(moved).Base.Group
	require.True(t, actual == child, "the child's clients get the model of group %d, expected that of group %d", actual, child)
}
