package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestDiscardOfLostCoverageKeepsChildUncovered(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{-10, 0})[0].Child
	c.runEpochWithLoss(nil, map[uint64][]string{1: {ServedModel + regionSuffix}})
	c.expectModelOf(c.communities[0], 1)
	c.expectModelOf(c.addCommunity(child, 0, nil, -10, 0), 0)
}

// The checkpoint of a child holds its parent's coverage, which must not replace a lost one of the child's own model.
func TestDiscardOfLostCoverageKeepsOwnModelOfChild(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{-10, 0})[0].Child
	moved := c.addCommunity(child, 6, nil, -10, 0)
	c.runRoutedEpochs(4)
	c.runEpochWithLoss(nil, map[uint64][]string{child: {ServedModel + regionSuffix}})
	actual := c.checkIn(moved).Offer.ID.Group
	require.True(t, actual == child, "the child's clients get the model of group %d, expected that of group %d", actual, child)
}
