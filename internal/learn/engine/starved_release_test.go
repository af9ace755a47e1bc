package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestGroupThatCannotReleaseLeavesBudgetToOthers(t *testing.T) {
	const large, small = 1, 2
	c := newTestTask(t, make(Values, 4), []float32{1}, []float32{-1})
	c.runEpoch(c.newUpdates(6, large, c.GetBase(large), Values{1, 0, 0, 0}))
	newSmallUpdates := func() []testUpdate {
		updates := c.newUpdates(1, small, c.GetBase(small), Values{-0.001, 0, 0, 0})
		updates[0].Client, updates[0].DeltaNorm = grouping.ClientKey{0xff}, 0.001
		return updates
	}
	for range 10 {
		c.runEpoch(newSmallUpdates())
	}
	var isPlanned bool
	for range 10 {
		updates := append(newSmallUpdates(), c.newUpdates(100, large, c.GetBase(large), nil)...)
		require.True(t, c.planEpoch(updates).IsReleasePlanned(large), "group %d is not releasable", large)
		// A plan reads no model, so the layout alone limits the budget to one release.
		c.Layout.ParameterCount = nodeStepBytes / 4
		isPlanned = isPlanned || c.planEpoch(updates).IsReleasePlanned(large)
		c.Layout.ParameterCount = 4
		c.runEpoch(newSmallUpdates())
	}
	require.True(t, isPlanned, "a group of one client takes the release budget in 10 of 10 epochs")
}
